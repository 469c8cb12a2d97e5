package overlay

import (
	"context"
	"slices"
	"sync"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

// confirmTime asks more members for the time, if it is in doubt. Posts wait for that, and would otherwise be dated
// by the first few clocks. In a network of one or two there may be nobody else to ask.
func (rt *router) confirmTime(ctx context.Context) {
	if rt.clock.Confirmed() {
		return
	}
	rt.mu.Lock()
	contacts, pos := rt.contacts.sample(rt.rng, minContacts), ring.Position(rt.rng.Uint64())
	rt.mu.Unlock()
	if len(contacts) == 0 {
		return
	}
	var calls sync.WaitGroup
	ctx, confirmed := context.WithTimeout(ctx, 2*rt.patience())
	defer confirmed()
	ask := func(members []peerid.Peer) {
		for _, m := range members {
			calls.Go(func() {
				if _, err := rt.ping(ctx, m, rt.patience()); err == nil && rt.clock.Confirmed() {
					confirmed()
				}
			})
		}
	}
	ask(contacts)
	ask(rt.lookUp(ctx, pos))
	calls.Wait()
}

// DoubtsTime reports whether the clock has yet to be confirmed, in a network that has the members for that.
func (o *Overlay) DoubtsTime() bool {
	if o.clock.Confirmed() {
		return false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return !o.storing() || 1+len(slices.Collect(o.baseline().Voters())) >= ring.Quorum
}
