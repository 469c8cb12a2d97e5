package publish

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// arbiter makes a claim go to the first replica before the others. If two devices' claims on one
// slot reached the replicas in different orders, neither would be signed and the slot would be
// lost. It costs a round trip, so only identities that are on several devices use it.
type arbiter struct {
	answered   chan struct{}
	once       sync.Once
	patience   time.Duration
	hasRefused atomic.Bool
}

func newArbiter(needed bool, patience time.Duration) *arbiter {
	a := &arbiter{answered: make(chan struct{}), patience: patience}
	if !needed {
		a.ruled(false)
	}
	return a
}

// ruled takes the first answer.
func (a *arbiter) ruled(refused bool) {
	a.once.Do(func() {
		a.hasRefused.Store(refused)
		close(a.answered)
	})
}

// refused holds the nth replica's request back until one before it has ruled, or all of those have
// had their time. It reports whether the ruling showed a rival.
func (a *arbiter) refused(ctx context.Context, nth int) bool {
	select {
	case <-a.answered:
	case <-ctx.Done():
	case <-time.After(time.Duration(nth) * a.patience):
	}
	return a.hasRefused.Load()
}
