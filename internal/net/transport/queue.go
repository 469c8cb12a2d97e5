package transport

import (
	"context"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

// queuedAtOnce leaves some of a server's handlers for our other calls, and for those that we gave up on.
const queuedAtOnce = maxHandlersPerSender * 3 / 4

// callQueue holds the Queued calls to one peer. It exists while there are any.
type callQueue struct {
	running chan struct{}
	calls   int // running or waiting
}

// awaitTurn returns once a Queued call may begin. Unless it fails, done must be called when that ends.
func (e *Endpoint) awaitTurn(ctx context.Context, to peerid.ID) (done func(), err error) {
	e.mu.Lock()
	q := e.queues[to]
	if q == nil {
		q = &callQueue{running: make(chan struct{}, queuedAtOnce)}
		e.queues[to] = q
	}
	q.calls++
	e.mu.Unlock()
	leave := func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		if q.calls--; q.calls == 0 {
			delete(e.queues, to)
		}
	}
	// When the endpoint closes, the running calls end and let the others through to fail.
	select {
	case q.running <- struct{}{}:
		return func() { <-q.running; leave() }, nil
	case <-ctx.Done():
		leave()
		return nil, ctx.Err()
	}
}

// QueueFor is how long a call of a class would wait behind our own, for the budget or on the link.
func (e *Endpoint) QueueFor(class Class) time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	now := e.now()
	return max(e.outflow.Queue(now, callShare(class, false)), e.callsLeave-now)
}
