package node

import (
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/turnstile"
)

// entrance is where the reads of the peer's own callers come in.
type entrance struct {
	mu        sync.Mutex
	turnstile turnstile.Turnstile
}

// unlessBusy makes a read, or refuses it at once. A queue would only spend the time that the read has.
func unlessBusy[T any](e *entrance, read func() (api.Answer[T], error)) (api.Answer[T], error) {
	began, admitted := e.enter()
	if !admitted {
		return api.Answer[T]{}, &api.BusyError{RetryAfter: time.Second}
	}
	defer e.leave(began)
	answer, err := read()
	return answer, explained(err)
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
