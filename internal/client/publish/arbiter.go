package publish

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/proto/quorum"
)

// arbiter makes a claim go to the first replica before the others. If two devices' claims on one
// slot reached the replicas in different orders, neither would be signed and the slot would be
// wasted. It costs a round trip, so it is used only while two devices write at once, or where that is short.
type arbiter struct {
	// eager lets the others take the claim at once if they have seen no other that it could be racing.
	eager      bool
	answered   chan struct{}
	once       sync.Once
	patience   time.Duration
	hasRefused atomic.Bool
}

// eagerAbove is the round trip that is worth the small risk that two claims each seem alone at some replicas.
const eagerAbove = 20 * time.Millisecond

func newArbiter(needed bool, rtt time.Duration) *arbiter {
	a := &arbiter{eager: needed && rtt > eagerAbove, answered: make(chan struct{}), patience: 3 * rtt}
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

// refused holds a replica's first request back until one has ruled, or all before it in its set have had their time.
// Those of another set take no turns from it, since a contact can name any. It reports whether the ruling showed a rival.
func (a *arbiter) refused(ctx context.Context, to quorum.Target) bool {
	if to.Repeat {
		return a.hasRefused.Load()
	}
	select {
	case <-a.answered:
	case <-ctx.Done():
	case <-time.After(time.Duration(to.Rank) * a.patience):
	}
	return a.hasRefused.Load()
}
