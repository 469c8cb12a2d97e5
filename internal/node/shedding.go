package node

import (
	"context"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/account"
	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/standing"
	"github.com/murmur-search/murmur/internal/turnstile"
)

// entrance is where the reads of the peer's own callers come in.
type entrance struct {
	mu        sync.Mutex
	turnstile turnstile.Turnstile
}

// unlessBusy makes a read, or refuses it at once. A queue would only spend the time that the read has.
func unlessBusy[T any](ctx context.Context, n *Node, read func(context.Context) (api.Answer[T], error)) (api.Answer[T], error) {
	if n.reader.Closed() {
		return api.Answer[T]{}, api.ErrStopped
	}
	began, admitted := n.entrance.enter()
	if admitted {
		defer n.entrance.leave(began)
		answer, err := read(ctx)
		return answer, account.Explained(err)
	}
	// A cut makes reads slow too. Those are owed an answer that says what is missing, which a read with no time gives for nothing.
	if n.inCut() {
		over, cancel := context.WithDeadline(ctx, began)
		defer cancel()
		if answer, _ := read(over); answer.Partial {
			return answer, ctx.Err()
		}
	}
	return api.Answer[T]{}, &api.BusyError{RetryAfter: time.Second}
}

// inCut reports whether much of the network is out of reach. An overloaded peer still hears from it all the time.
func (n *Node) inCut() bool {
	return n.client.Endpoint.Silence() > turnstile.InTime || n.client.Overlay.Standing().Level != standing.Whole
}

func (e *entrance) enter() (began time.Time, admitted bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	began = time.Now()
	return began, e.turnstile.Enter(began)
}

func (e *entrance) leave(began time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.turnstile.Leave(began, time.Now())
}
