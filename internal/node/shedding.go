package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/account"
	"github.com/murmur-search/murmur/internal/client/turnstile"
)

// entrance is where the reads of the peer's own callers come in.
type entrance struct {
	mu        sync.Mutex
	turnstile turnstile.Turnstile
	shedder   turnstile.Shedder
}

// unlessBusy makes a read, or gives it no time, so that it says at once what is missing.
// A queue would only spend the time that the read has.
func unlessBusy[T any](ctx context.Context, n *Node, read func(context.Context) (api.Answer[T], error)) (api.Answer[T], error) {
	if n.reader.Closed() {
		return api.Answer[T]{}, api.ErrStopped
	}
	began, admitted := n.entrance.enter(n.client.Endpoint.SearchQueues())
	if admitted {
		answer, err := read(ctx)
		n.entrance.leave(began, answer.Partial)
		return answer, account.Explained(err)
	}
	over, cancel := context.WithDeadline(ctx, began)
	defer cancel()
	answer, err := read(over)
	if answer.Partial = answer.Partial || errors.Is(err, context.DeadlineExceeded); answer.Partial {
		return answer, ctx.Err()
	}
	return answer, account.Explained(err)
}

func (e *entrance) enter(backlog time.Duration, excess float64) (began time.Time, admitted bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	began = time.Now()
	return began, e.shedder.Admit(began, backlog, excess) && e.turnstile.Enter(began)
}

func (e *entrance) leave(began time.Time, flagged bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.turnstile.Leave(began, time.Now()); flagged {
		e.shedder.Flagged(began, time.Now())
	}
}
