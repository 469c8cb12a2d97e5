package overlay

import "github.com/murmur-search/murmur/internal/base/peerid"

// Members that no census asks any more may be going on as a ring of their own: beyond a cut of over a day, or from
// old disks. Neither ring has the other in its tables, so they meet only if somebody calls.

// callStray pings one such member, each in its turn, and merges views if it answers. A side that has
// started over does so in every round, since its answers lack the other side's posts until they meet.
func (r *rounds) callStray() {
	state, turn := r.baseline(), r.count+r.failures
	if state.Report(r.clock.Elapsed()).StartedOver == 0 {
		if turn%revisitEvery != 0 {
			return
		}
		turn /= revisitEvery
	}
	strays := state.Strays()
	if len(strays) == 0 {
		return
	}
	stray := strays[(uint64(r.self.Pos)+uint64(turn))%uint64(len(strays))] // neighbours begin at different ones
	r.tasks.TryGo(func() { r.meet(stray) })
}

func (o *Overlay) meet(p peerid.Peer) {
	if status, err := o.ping(o.ctx, p, o.patience()); err != nil || !status.Member {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.syncSoon(p)
}
