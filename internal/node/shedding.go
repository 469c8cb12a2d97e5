package node

import (
	"context"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/standing"
	"github.com/murmur-search/murmur/internal/text"
	"github.com/murmur-search/murmur/internal/turnstile"
)

// longQueryRoom bounds the bytes of the long queries under way. It holds 32 with the most authors, whose
// keys take a peer's one core about half a second to read and to account for, even if no shard is asked.
const longQueryRoom = 32 * text.MaxAuthors * (len(" from:") + 2*len(posting.Key{}))

// entrance is where the reads of the peer's own callers come in.
type entrance struct {
	mu        sync.Mutex
	turnstile turnstile.Turnstile
	longBytes int
}

// unlessBusy makes a read, or refuses it at once. A queue would only spend the time that the read has.
func unlessBusy[T any](ctx context.Context, n *Node, read func(context.Context) (api.Answer[T], error)) (api.Answer[T], error) {
	began, admitted := n.entrance.enter()
	if admitted {
		defer n.entrance.leave(began)
		answer, err := read(ctx)
		return answer, explained(err)
	}
	// A cut makes reads slow too. Those are owed an answer that says what is missing, which a read with no time gives for nothing.
	if n.inCut() {
		over, cancel := context.WithDeadline(ctx, began)
		defer cancel()
		if answer, _ := read(over); answer.Partial {
			return answer, ctx.Err()
		}
	}
	return api.Answer[T]{}, errBusy()
}

func errBusy() error { return &api.BusyError{RetryAfter: time.Second} }

// inCut reports whether much of the network is out of reach. An overloaded peer still hears from it all the time.
func (n *Node) inCut() bool {
	return n.client.Endpoint.Silence() > turnstile.InTime || n.client.Overlay.Standing().Level != standing.Whole
}

// enterWith finds room for a query that is long with authors. The turnstile counts each search as one, and
// learns only from those that have ended. It goes by bytes, since parsing is much of the work that it spares.
func (e *entrance) enterWith(query string) (leave func(), admitted bool) {
	if len(query) <= text.MaxQueryBytes {
		return func() {}, true
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.longBytes >= longQueryRoom {
		return nil, false
	}
	e.longBytes += len(query)
	return func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.longBytes -= len(query)
	}, true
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
