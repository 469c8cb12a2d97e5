package overlay

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

const (
	// upkeepTime is the time between checks of one contact. It sets an idle client's bytes a day.
	upkeepTime = 8 * time.Second
	// recheckAfter is the least time between two routine checks of one contact.
	recheckAfter = time.Minute
	// refillAfter is how long a gap in which no member was found is left alone, unless it widens.
	refillAfter = 5 * time.Minute
	// upkeepWidth is how many contacts are checked, or gaps filled, at once.
	upkeepWidth = 4
	// upkeepPause is the least time between two batches. It paces the first fill of a large network.
	upkeepPause = 100 * time.Millisecond
	// rivals is how many members of a gap race to become its contact. More would find quicker
	// ones, and load the quickest peers more.
	rivals = 2
)

// keepContacts keeps the contacts alive and evenly spread. It calls rejoin while none answers.
// The checks that fall due while the peer rests are made together afterwards, so no token gets older for it.
func (rt *router) keepContacts(rejoin func(), rests func() bool) {
	var due time.Duration
	var filledFor float64 // the size for which the gaps were last tried
	for quiet, checks := 0, 1; rt.ctx.Err() == nil; checks = rt.awaitUpkeep(due, rests) {
		routine := checks > 0
		if routine {
			due = rt.clock.Elapsed() + backoff(time.Second, upkeepTime, quiet)
			quiet++
		}
		checked, online := rt.checkContacts(rt.ctx, checks)
		if !online && routine {
			rejoin()
		} else if routine {
			rt.confirmTime(rt.ctx) // the members may all have been without standing
		}
		if online && rt.fillGaps(rt.ctx, routine, &filledFor) || online && checked {
			rt.wakeUpkeep.Raise()
		}
	}
}

// awaitUpkeep waits until there is work, and returns how many routine checks are owed by then.
func (rt *router) awaitUpkeep(due time.Duration, rests func() bool) (checks int) {
	if !async.Sleep(rt.ctx, upkeepPause) {
		return 0
	}
	for rt.wakeUpkeep.Wait(rt.ctx, due-rt.clock.Elapsed()) && rt.clock.Elapsed() >= due {
		if checks++; !rests() {
			break
		}
		due = rt.clock.Elapsed() + upkeepTime
	}
	return checks
}

// checkContacts pings the doubted contacts and, as a routine, some that we heard from longest
// ago. It reports whether there were doubts, and whether we seem to be online.
func (rt *router) checkContacts(ctx context.Context, routine int) (doubts, online bool) {
	began := rt.clock.Elapsed()
	rt.mu.Lock()
	var due []*contact
	for _, c := range rt.contacts.list {
		if c.state == healthy && rt.distrusted(c.ID) {
			c.state = failed
		}
		if c.state == doubted {
			due = append(due, c)
		}
	}
	due = pick(rt.rng, due, upkeepWidth)
	doubts = len(due) > 0
	if routine > 0 {
		rt.contacts.thin(rt.near.size())
		isDue := func(c *contact) bool { return slices.Contains(due, c) }
		due = append(due, slices.DeleteFunc(rt.contacts.oldest(routine, began-recheckAfter), isDue)...)
	}
	_, member := rt.near.whoAmI()
	lonely := len(rt.contacts.list) == 0 && !member
	rt.mu.Unlock()

	var pings sync.WaitGroup
	silent := make([]bool, len(due))
	for i, c := range due {
		pings.Go(func() {
			_, err := rt.ping(ctx, c.Peer, rt.patience())
			silent[i] = !answered(err)
		})
	}
	pings.Wait()

	// Silence is a contact's fault only if someone else answers.
	rt.mu.Lock()
	online = !slices.Contains(silent, true) || rt.others.heardAt > began
	var witnesses []peerid.Peer
	if !online {
		witnesses = append(rt.contacts.sample(rt.rng, 2), rt.others.seeds...) // every contact may be gone
	}
	rt.mu.Unlock()
	online = online || rt.anyAnswers(ctx, witnesses)

	rt.mu.Lock()
	defer rt.mu.Unlock()
	for i, c := range due {
		c.checkedAt = began
		switch {
		case silent[i] && online:
			c.state = failed
			rt.clock.GiveUp(c.ID)
		case c.state == doubted:
			c.state = healthy
		}
	}
	if !online {
		rt.others.unheardAt = began
		async.Ready(rt.wakeUpkeep) // takes what our own pings have raised
	}
	return doubts, online && !lonely
}

// Offline reports whether nobody has answered since the contacts were last checked in vain.
func (rt *router) Offline() bool {
	rt.mu.Lock()
	defer rt.mu.Unlock()
	return rt.others.unheardAt > rt.others.heardAt
}

// fillGaps looks for contacts in a few of the gaps, and reports whether there were any to try.
func (rt *router) fillGaps(ctx context.Context, routine bool, filledFor *float64) bool {
	rt.mu.Lock()
	now, size := rt.clock.Elapsed(), rt.near.size()
	if size > *filledFor*1.25 || size < *filledFor/1.25 {
		*filledFor = size
		for _, c := range rt.contacts.list {
			c.triedAt = 0
		}
	}
	gaps := slices.DeleteFunc(rt.contacts.gaps(size), func(g gap) bool { return g.width == g.after.triedWidth && now-g.after.triedAt < refillAfter })
	gaps = pick(rt.rng, gaps, upkeepWidth)
	var targets []ring.Position
	for _, g := range gaps {
		targets = append(targets, g.target(rt.rng))
	}
	if _, member := rt.near.whoAmI(); routine && len(gaps) == 0 && rt.contacts.working() < min(minContacts, int(size)-btoi(member)) {
		targets = append(targets, ring.Position(rt.rng.Uint64()))
	}
	rt.mu.Unlock()

	var fills sync.WaitGroup
	for i, pos := range targets {
		fills.Go(func() {
			gained, looked := rt.fill(ctx, pos)
			if gained || i >= len(gaps) {
				return
			}
			rt.mu.Lock()
			defer rt.mu.Unlock()
			gaps[i].after.triedAt, gaps[i].after.triedWidth = now, gaps[i].width
			if !looked || gaps[i].width > 3*spacing(size) {
				gaps[i].after.triedAt -= refillAfter - upkeepTime // there must be members: try again soon
			}
		})
	}
	fills.Wait()
	return len(gaps) > 0
}

// fill lets some members at pos race to become a contact; heard takes the first to answer.
func (rt *router) fill(ctx context.Context, pos ring.Position) (gained, looked bool) {
	ctx, cancel := context.WithTimeout(ctx, 4*rt.patience())
	defer cancel()
	rt.mu.Lock()
	peers, covered := rt.holders(pos)
	rt.mu.Unlock()
	if !covered {
		peers = rt.lookUp(ctx, pos)
	}
	looked = len(peers) > 0

	rt.mu.Lock()
	peers = slices.DeleteFunc(peers, func(p peerid.Peer) bool {
		m := rt.place(p)
		return p.ID == rt.id || rt.distrusted(p.ID) || rt.contacts.find(m) != nil || !rt.contacts.wants(m.Pos, rt.near.size())
	})
	peers = pick(rt.rng, peers, len(peers))
	rt.mu.Unlock()
	for race := range slices.Chunk(peers, rivals) {
		if rt.anyAnswers(ctx, race) {
			break
		}
	}
	rt.mu.Lock()
	defer rt.mu.Unlock()
	return slices.ContainsFunc(peers, func(p peerid.Peer) bool { return rt.contacts.find(rt.place(p)) != nil }), looked
}

// anyAnswers pings peers at once and returns at the first answer.
func (rt *router) anyAnswers(ctx context.Context, peers []peerid.Peer) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return async.Any(rt.tasks.TryGo, peers, func(p peerid.Peer) bool {
		_, err := rt.ping(ctx, p, rt.patience())
		return answered(err)
	})
}
