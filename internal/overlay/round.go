package overlay

import (
	"context"
	"slices"
	"time"
)

const (
	// roundTime is the time between checks of standing, and between pulls.
	roundTime = 6 * time.Second
	// briskRound replaces it while the table is new, growing or healing.
	briskRound  = 2 * time.Second
	briskRounds = 4
	// A peer that is cut off tries again after firstRetry, and then ever less often.
	firstRetry = 250 * time.Millisecond
	lastRetry  = 6 * time.Second
	// revisitEvery is the number of rounds between lookups of our own position.
	revisitEvery = 20
	// quickCensus is the sample that confirms a Split or CutOff standing when it is clear enough.
	quickCensus = 48
)

// rounds is the state of the goroutine that keeps the table and the standing.
type rounds struct {
	*Overlay
	count    int
	failures int      // rounds in a row that ended without standing
	brisk    int      // brisk rounds to come
	members  int      // in the table at the last round
	offline  bool     // nobody answered in the last round
	last     Standing // what the last census found
}

func (o *Overlay) keepStanding() {
	r := rounds{Overlay: o}
	for {
		o.mu.Lock()
		stores := o.reach.verdict.stores()
		o.mu.Unlock()
		pause := time.Hour
		if stores {
			if r.count+r.failures == 0 {
				o.awaitTurn(o.ctx)
			}
			pause = r.run(o.ctx)
		}

		o.mu.Lock()
		o.lease.dueAt = o.clock.Elapsed() + max(pause, 0)
		o.mu.Unlock()
		if !o.wakeRounds.wait(o.ctx, pause) {
			return
		}
		o.mu.Lock()
		if now := o.clock.Elapsed(); now > o.lease.dueAt+lateBy {
			o.lease.troubleAt = now
		}
		o.lease.dueAt = 0
		o.mu.Unlock()
	}
}

// run does one round and returns the time until the next.
func (r *rounds) run(ctx context.Context) time.Duration {
	began := r.clock.Elapsed()
	r.mu.Lock()
	lapsed := r.standing() == CutOff
	r.mu.Unlock()
	if lapsed {
		r.recover(ctx)
	} else {
		r.check(ctx, false)
	}

	r.mu.Lock()
	r.log.Debug("ended a round", "standing", r.standing(), "member", r.own.member, "members", len(r.table.live),
		"frozen", len(r.lease.frozen), "fresh", r.lease.fresh, "healing", r.lease.calmAt != 0)
	if r.standing() == CutOff {
		r.mu.Unlock()
		r.failures++
		return backoff(firstRetry, lastRetry, r.failures-1) / time.Duration(1+2*btoi(r.offline))
	}
	r.failures = 0
	r.count++
	members := len(r.table.live)
	if members > r.members+r.members/4+1 || r.lease.calmAt != 0 {
		r.brisk = max(r.brisk, 2)
	}
	if lapsed {
		r.brisk = briskRounds
	}
	r.members = members
	r.renewRecord()
	r.settle()
	r.reunite()
	if !r.own.member {
		for _, e := range r.table.around(r.self.Pos, 1) {
			r.syncSoon(e.Peer) // keeps us among their watchers
		}
	}
	if r.brisk == 1 || r.count%revisitEvery == 0 {
		r.tasks.spawn(r.revisit)
	}
	_, left := r.lease.at(r.clock.Elapsed())
	r.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, roundTime)
	defer cancel()
	r.resize(ctx)
	next := roundTime
	if r.brisk > 0 {
		r.brisk--
		next = briskRound
	}
	if lapsed && left < leaseTime-roundTime {
		return 0 // a borrowed lease may be short
	}
	return began + next - r.clock.Elapsed()
}

func btoi(b bool) int {
	if b {
		return 1
	}
	return 0
}

// recover tries to regain standing after a start, a pause or a cut.
func (r *rounds) recover(ctx context.Context) {
	if r.offline && !r.anyoneThere(ctx) {
		return
	}
	m := r.merge(ctx)
	r.offline = m.answers == 0
	r.mu.Lock()
	loaded := r.table.loaded
	r.mu.Unlock()
	if !loaded && m.informed > 0 {
		r.resize(ctx)
	}

	r.mu.Lock()
	done := !r.table.loaded || m.vouched() && r.lease.mayBorrow(m.began) && r.borrow(m.tally)
	r.mu.Unlock()
	if !done {
		r.check(ctx, m.vouched() || m.answers == m.asked)
	}
}

// check takes a census, pulling the bands as it does, and sets the standing by it.
func (r *rounds) check(ctx context.Context, merged bool) {
	r.mu.Lock()
	l, before, now := &r.lease, r.standing(), r.clock.Elapsed()
	fresh, overdue := l.fresh, l.frozen != nil && now-l.frozenAt > lostAfter
	borrows := fresh || l.borrowed || l.frozen != nil && l.mayBorrow(now)
	var bands []band
	if before != CutOff {
		bands = r.bands()
	}
	limits := []int{maxCensus}
	switch {
	case overdue:
		limits = []int{maxLive}
	case l.frozen != nil && len(l.frozen) > 2*quickCensus:
		limits = []int{quickCensus, maxCensus}
	}
	r.mu.Unlock()

	var c *census
	for _, limit := range limits {
		r.mu.Lock()
		c, bands = r.newCensus(bands, limit), nil
		r.mu.Unlock()
		if borrows {
			c.borrowing = func(t tally) bool { return t.answers >= c.lead && t.lease[Whole] > roundTime }
		}
		r.take(ctx, c)
		if limit == quickCensus && c.confirms(before) {
			break
		}
	}
	r.offline = c.answers == 0 && len(c.order) > 0
	found := c.finding()
	// A census during which a cut heals finds part of the network, which looks like a split.
	doubtful := before == CutOff && found == Split && r.last != Split
	r.last = found

	r.mu.Lock()
	lapsed := r.standing() == CutOff
	if c.void {
		l.troubleAt = r.clock.Elapsed()
	}
	if found == Whole && l.missedSplit(c.tally) {
		l.fresh, fresh, borrows = true, true, true
	}
	r.mu.Unlock()
	if doubtful && !fresh && !overdue {
		return
	}
	borrows = borrows && (fresh || found != Whole) && c.consensus(fresh) != CutOff
	merged = merged && before == CutOff
	if lapsed && !merged && !c.void && (found != CutOff || borrows) && !r.merge(ctx, c.lenders()...).enough() {
		if !overdue || found == Whole {
			return
		}
		borrows = false // every neighbour may be lost, so no merge can succeed until we give up on them
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case borrows && !c.void && r.borrow(c.tally):
		r.shed(c)
	case overdue && (fresh || found != Whole) && (!c.void || c.answers == 0 && r.others.visitedLately(r.clock.Elapsed())):
		r.giveUp(c)
	case !c.void && !fresh:
		r.conclude(c, found)
	case r.standing() == CutOff && l.frozen == nil && len(c.baseline) > 0:
		// A day offline, or with nobody to borrow from, must count too, or the survivors could never start over.
		l.frozen, l.frozenAt = c.baseline, r.clock.Elapsed()-outlive
	}
}

// confirms reports whether a small sample is clear enough to need no larger one.
func (c *census) confirms(before Standing) bool {
	share := float64(c.answers) / float64(max(c.asked, 1))
	return c.void || c.answers >= c.lead+silentCost*(c.asked-c.answers) ||
		before == Split && share > 0.42 && share < 0.62 || before == CutOff && share < 0.25
}

// reunite merges views with the former neighbours that a split has taken from the table. Each
// side learns from the other that it was evicted, and refutes that.
func (o *Overlay) reunite() {
	if !o.lease.split {
		return
	}
	near := o.table.nearArc(pushRanks)
	lost := slices.DeleteFunc(slices.Clone(o.lease.frozen), func(m Member) bool {
		return !near.Contains(m.Pos) || o.table.find(m.ID, m.Pos) != nil
	})
	tries := 2
	if o.lease.calmAt != 0 {
		tries = 2 * pushRanks
	}
	for _, m := range pick(o.rng, lost, tries) {
		o.syncSoon(m.Peer)
	}
}
