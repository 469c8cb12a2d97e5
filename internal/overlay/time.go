package overlay

import (
	"context"

	"github.com/murmur-search/murmur/internal/ring"
)

// confirmTime asks more members for the time, until it is confirmed. Whoever waits for the join
// would otherwise date posts by the first few clocks. In a network of one or two there may be nobody else to ask.
func (o *Overlay) confirmTime(ctx context.Context) {
	if o.clock.Confirmed() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 2*o.patience())
	defer cancel()
	o.mu.Lock()
	pos := ring.Position(o.rng.Uint64())
	o.mu.Unlock()
	members := o.lookUp(ctx, pos)
	answered := make(chan struct{}, len(members))
	for _, m := range members {
		if !o.tasks.spawn(func() {
			_, _ = o.ping(ctx, m, o.patience()) // the reply's time is all that matters
			answered <- struct{}{}
		}) {
			return
		}
	}
	for range members {
		if <-answered; o.clock.Confirmed() {
			return
		}
	}
}
