package async

import (
	"context"
	"sync"
)

// Group owns the goroutines of one part of a peer.
type Group struct {
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu     sync.Mutex
	closed bool
}

// Open returns the context that Close ends. It is called at most once.
func (g *Group) Open() (ctx context.Context) {
	ctx, g.cancel = context.WithCancel(context.Background())
	return ctx
}

// Go starts f. During Close, only the group's own goroutines may call it.
func (g *Group) Go(f func()) { g.running.Go(f) }

// TryGo starts f, unless Close has begun.
func (g *Group) TryGo(f func()) bool {
	if !g.Enter() {
		return false
	}
	go func() {
		defer g.Leave()
		f()
	}()
	return true
}

// Enter makes the caller one of the group, unless Close has begun.
func (g *Group) Enter() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.closed {
		g.running.Add(1)
	}
	return !g.closed
}

// Leave undoes Enter.
func (g *Group) Leave() { g.running.Done() }

// Wait returns once none is running.
func (g *Group) Wait() { g.running.Wait() }

// Close ends the context, if there is one, and waits for the goroutines. It reports whether it was the first call.
func (g *Group) Close() (first bool) {
	if g.cancel != nil {
		g.cancel()
	}
	g.mu.Lock()
	first, g.closed = !g.closed, true
	g.mu.Unlock()
	g.Wait()
	return first
}
