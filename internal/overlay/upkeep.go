package overlay

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/reach"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/standing"
	"github.com/murmur-search/murmur/internal/transport"
)

const (
	// upkeepTime is the time between checks of one contact. It sets an idle client's traffic.
	upkeepTime = 8 * time.Second
	// recheckAfter is the least time between two routine checks of one contact.
	recheckAfter = time.Minute
	// refillAfter is how long a gap in which no member was found is left alone.
	refillAfter = 5 * time.Minute
	// upkeepWidth is how many contacts are checked, or gaps filled, at once.
	upkeepWidth = 4
	// upkeepPause is the least time between two batches. It paces the first fill of a large network.
	upkeepPause = 100 * time.Millisecond
	// rivals is how many members of a gap race to become its contact. More would find quicker
	// ones, and load the quickest peers more.
	rivals = 2
)

// keepContacts joins the network, and then keeps the contacts alive and evenly spread.
func (o *Overlay) keepContacts() {
	for tries := 0; !o.join(o.ctx); tries++ {
		if !o.wakeUpkeep.wait(o.ctx, backoff(firstRetry, lastRetry, tries)) {
			return
		}
	}
	var due time.Duration
	var filledFor float64 // the size for which the gaps were last tried
	for quiet := 0; ; {
		routine := o.clock.Elapsed() >= due
		if routine {
			due = o.clock.Elapsed() + backoff(time.Second, upkeepTime, quiet)
			quiet++
		}
		checked, online := o.checkContacts(o.ctx, routine)
		if !online && routine {
			o.greetSeeds(o.ctx)
		}
		if online && o.fillGaps(o.ctx, routine, &filledFor) || online && checked {
			o.wakeUpkeep.raise()
		}
		if !sleep(o.ctx, upkeepPause) || !o.wakeUpkeep.wait(o.ctx, due-o.clock.Elapsed()) {
			return
		}
	}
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
	if !o.anyAnswers(ctx, remembered) || !o.hasTime() {
		if !o.greetSeeds(ctx) && !o.hasStanding() {
			return false
		}
	}

	// The test of reachability goes first, while most peers are still strangers.
	o.mu.Lock()
	untested := !o.cfg.ClientOnly && o.reach.Verdict() == reach.Untested
	o.mu.Unlock()
	if untested {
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
	o.mu.Lock()
	defer o.mu.Unlock()
	o.joined = true
	o.changed.raise()
	o.wakeReach.raise()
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

// checkContacts pings the doubted contacts and, as a routine, the one that we heard from longest
// ago. It reports whether there were doubts, and whether we seem to be online.
func (o *Overlay) checkContacts(ctx context.Context, routine bool) (doubts, online bool) {
	began := o.clock.Elapsed()
	o.mu.Lock()
	var due []*contact
	for _, c := range o.contacts.list {
		if c.state == healthy && o.distrusted(c.ID) {
			c.state = failed
		}
		if c.state == doubted {
			due = append(due, c)
		}
	}
	due = pick(o.rng, due, upkeepWidth)
	doubts = len(due) > 0
	if routine && len(o.contacts.list) > 0 {
		o.contacts.thin(o.size())
		oldest := slices.MinFunc(o.contacts.list, func(a, b *contact) int { return cmp.Compare(a.checkedAt, b.checkedAt) })
		if began-oldest.checkedAt > recheckAfter && !slices.Contains(due, oldest) {
			due = append(due, oldest)
		}
	}
	lonely := len(o.contacts.list) == 0 && !o.own.member
	o.mu.Unlock()

	var pings sync.WaitGroup
	silent := make([]bool, len(due))
	for i, c := range due {
		pings.Go(func() {
			_, err := o.ping(ctx, c.Peer, o.patience())
			silent[i] = !answered(err)
		})
	}
	pings.Wait()

	// Silence is a contact's fault only if someone else answers.
	o.mu.Lock()
	online = !slices.Contains(silent, true) || o.others.heardAt > began
	var witnesses []transport.Peer
	if !online {
		witnesses = o.contacts.sample(o.rng, 2)
	}
	o.mu.Unlock()
	online = online || o.anyAnswers(ctx, witnesses)

	o.mu.Lock()
	defer o.mu.Unlock()
	for i, c := range due {
		c.checkedAt = began
		switch {
		case silent[i] && online:
			c.state = failed
		case c.state == doubted:
			c.state = healthy
		}
	}
	if !online {
		o.others.unheardAt = began
		select {
		case <-o.wakeUpkeep: // raised by our own pings
		default:
		}
	}
	return doubts, online && !lonely
}

// Offline reports whether nobody has answered since the contacts were last checked in vain.
func (o *Overlay) Offline() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.others.unheardAt > o.others.heardAt
}

// fillGaps looks for contacts in a few of the gaps, and reports whether there were any to try.
func (o *Overlay) fillGaps(ctx context.Context, routine bool, filledFor *float64) bool {
	o.mu.Lock()
	now, size := o.clock.Elapsed(), o.size()
	if size > *filledFor*1.25 || size < *filledFor/1.25 {
		*filledFor = size
		for _, c := range o.contacts.list {
			c.triedAt = 0
		}
	}
	gaps := slices.DeleteFunc(o.contacts.gaps(size), func(g gap) bool { return now-g.after.triedAt < refillAfter })
	gaps = pick(o.rng, gaps, upkeepWidth)
	var targets []ring.Position
	for _, g := range gaps {
		targets = append(targets, g.target(o.rng))
	}
	if routine && len(gaps) == 0 && len(o.contacts.list) < min(minContacts, int(size)-btoi(o.own.member)) {
		targets = append(targets, ring.Position(o.rng.Uint64()))
	}
	o.mu.Unlock()

	var fills sync.WaitGroup
	for i, pos := range targets {
		fills.Go(func() {
			gained, looked := o.fill(ctx, pos)
			if gained || i >= len(gaps) {
				return
			}
			o.mu.Lock()
			defer o.mu.Unlock()
			gaps[i].after.triedAt = now
			if !looked || gaps[i].width > 3*spacing(size) {
				gaps[i].after.triedAt -= refillAfter - upkeepTime // there must be members: try again soon
			}
		})
	}
	fills.Wait()
	return len(gaps) > 0
}

// fill lets some members at pos race to become a contact; heard takes the first to answer.
func (o *Overlay) fill(ctx context.Context, pos ring.Position) (gained, looked bool) {
	ctx, cancel := context.WithTimeout(ctx, 4*o.patience())
	defer cancel()
	o.mu.Lock()
	peers, covered := o.holders(pos)
	o.mu.Unlock()
	if !covered {
		peers = o.lookUp(ctx, pos)
	}
	looked = len(peers) > 0

	o.mu.Lock()
	peers = slices.DeleteFunc(peers, func(p transport.Peer) bool {
		m := o.place(p)
		return p.ID == o.id || o.distrusted(p.ID) || o.contacts.find(m) != nil || !o.contacts.wants(m.Pos, o.size())
	})
	peers = pick(o.rng, peers, len(peers))
	o.mu.Unlock()
	for race := range slices.Chunk(peers, rivals) {
		if o.anyAnswers(ctx, race) {
			break
		}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.ContainsFunc(peers, func(p transport.Peer) bool { return o.contacts.find(o.place(p)) != nil }), looked
}
