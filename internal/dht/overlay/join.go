package overlay

import (
	"context"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/net/reach"
)

// keepJoined joins the network, and then keeps the contacts.
func (o *Overlay) keepJoined() {
	for tries := 0; !o.join(o.ctx); tries++ {
		if !o.wakeUpkeep.Wait(o.ctx, backoff(firstRetry, lastRetry, tries)) {
			return
		}
	}
	o.keepContacts(func() { o.greetSeeds(o.ctx) }, o.rests)
}

// join makes one attempt to find the network, through the remembered contacts or the seeds.
func (o *Overlay) join(ctx context.Context) bool {
	o.mu.Lock()
	joined, remembered := o.joined, o.contacts.sample(o.rng, upkeepWidth)
	for _, e := range pick(o.rng, o.table.around(o.self.Pos, pushRanks), 2) {
		remembered = append(remembered, e.Peer)
	}
	o.mu.Unlock()
	if joined {
		return true
	}
	if known := o.anyAnswers(ctx, remembered); !known || !o.hasTime() {
		if !o.greetSeeds(ctx) && !o.hasStanding() && !known {
			return false
		}
	}

	// The test of reachability goes first, while most peers are still strangers. If no member
	// is left to give the time, there will be none until former members have passed it again.
	o.mu.Lock()
	retest := !o.others.timed && o.wasMember() && o.reach.Verdict() == reach.Unreachable
	due := !o.cfg.ClientOnly && (o.reach.Verdict() == reach.Untested || retest)
	o.mu.Unlock()
	if due {
		o.testReach(ctx)
	}
	if !o.hasTime() && !o.hasStanding() { // the seed is no member, but it may know some
		o.mu.Lock()
		pos := ring.Position(o.rng.Uint64())
		o.mu.Unlock()
		o.fill(ctx, pos)
	}
	if !o.hasTime() && !o.hasStanding() {
		return false
	}
	o.confirmTime(ctx)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.joined = true
	o.changed.Raise()
	o.wakeReach.Raise()
	o.saveSoon()
	return true
}

func (o *Overlay) hasTime() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.others.timed
}

func (o *Overlay) hasStanding() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.level() != standing.CutOff
}
