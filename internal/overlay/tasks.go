package overlay

import (
	"context"
	"sync"
	"time"
)

// tasks owns the overlay's goroutines.
type tasks struct {
	mu      sync.Mutex
	closed  bool
	running sync.WaitGroup
}

// enter counts the caller as running, unless close has begun.
func (t *tasks) enter() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.closed {
		t.running.Add(1)
	}
	return !t.closed
}

func (t *tasks) leave() { t.running.Done() }

// spawn starts f, unless close has begun.
func (t *tasks) spawn(f func()) bool {
	if !t.enter() {
		return false
	}
	go func() {
		defer t.leave()
		f()
	}()
	return true
}

// close waits for everything that is running, and reports whether it was the first call.
func (t *tasks) close() bool {
	t.mu.Lock()
	first := !t.closed
	t.closed = true
	t.mu.Unlock()
	t.running.Wait()
	return first
}

// signal wakes one waiter. Raising it twice is the same as once.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// wait returns after d or once the signal is raised, and false if ctx has ended.
func (s signal) wait(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-s:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func sleep(ctx context.Context, d time.Duration) bool { return signal(nil).wait(ctx, d) }

// backoff doubles first for each earlier try, up to limit.
func backoff(first, limit time.Duration, tries int) time.Duration {
	return min(first<<min(tries, 16), limit)
}
