package overlay

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/transport"
)

// Standing says how much of the network this peer can reach.
type Standing uint8

// The standings, from worst to best.
const (
	// CutOff means that others may have replaced this peer: it must not acknowledge, answer or vote.
	CutOff Standing = iota
	// Split means that much of the network is lost, and may be going on without this side.
	Split
	// Whole means that no other side of a cut can be going on.
	Whole
)

// String returns the standing in words.
func (s Standing) String() string {
	switch s {
	case Whole:
		return "whole"
	case Split:
		return "split"
	default:
		return "cut off"
	}
}

const (
	// leaseTime is how long a standing holds, from the start of the check that found it.
	leaseTime = 18 * time.Second
	// settleTime is how long near views must be calm before a healed split counts as whole.
	settleTime = 15 * time.Second
	// healLimit bounds the wait for calm, which a hostile peer could otherwise prolong for ever.
	healLimit = 10 * time.Minute
	// lingerTime is how long after it last copied from the other side a peer stays Split.
	lingerTime = 4 * time.Second
	// healSpread is how much later than this peer most others may end the same split.
	healSpread = time.Minute
	// lostAfter is how long silent peers stay in a frozen baseline.
	lostAfter = 24 * time.Hour
	// outlive is the time after which no lease from before a failed check can be left.
	outlive     = leaseTime + 2*time.Second
	maxDeparted = 256
)

// judge gives the standing of a side that holds answering of total peers. If one side is Whole,
// every other is CutOff.
func judge(answering, total int) Standing {
	whole := func(side int) bool { return side*100 >= total*72 || total-side <= 2 && 2*side > total }
	switch {
	case answering == 0:
		return CutOff
	case whole(answering):
		return Whole
	case answering*100 >= total*40 && !whole(total-answering):
		return Split
	default:
		return CutOff
	}
}

// lease is this peer's standing and what it rests on. Times are on the lease clock.
type lease struct {
	standing Standing
	until    time.Duration
	expiry   *time.Timer

	checkedAt time.Duration // the start of the last check that did not end CutOff
	troubleAt time.Duration // when we were last paused or without standing
	dueAt     time.Duration // when the next round should start; 0 during a round

	// The baseline is the peers that were alive at the last Whole checks: the table and departed,
	// or frozen while the standing is not Whole.
	frozen   []Member
	frozenAt time.Duration
	departed []Member       // evicted since, and not yet counted as silent by a Whole check
	silent   []transport.ID // those that the last Whole check did without

	waitedLong bool           // borrowed late in a frozen baseline's day, and not Whole by its own check since
	missing    []transport.ID // silent since missingAt, while the lenders were Whole
	missingAt  time.Duration

	fresh    bool          // never yet Whole, so the table may be that of one side of a split
	borrowed bool          // the standing is on other peers' word
	split    bool          // found Split, and has not settled since
	calmAt   time.Duration // when a healing split last changed the near view; 0 if not healing
	healAt   time.Duration // when it began to heal
	healedAt time.Duration // when the last split ended
}

// at returns the standing at a time, and for how long it holds.
func (l *lease) at(now time.Duration) (Standing, time.Duration) {
	if now >= l.until {
		return CutOff, 0
	}
	return l.standing, l.until - now
}

// steady reports whether the peer has been running and in good standing for a good while.
func (l *lease) steady(now time.Duration) bool {
	standing, _ := l.at(now)
	overslept := l.dueAt != 0 && now > l.dueAt+lateBy
	return standing != CutOff && !overslept && now-l.troubleAt > troubleMemory
}

// mayBorrow reports whether other peers' standing says more than our own baseline. It does not
// just after a failed check, when their leases may predate the cut.
func (l *lease) mayBorrow(now time.Duration) bool { return l.frozen == nil || now-l.frozenAt > outlive }

func (l *lease) depart(m Member) {
	if l.frozen == nil && len(l.departed) < maxDeparted && !slices.Contains(l.silent, m.ID) {
		l.departed = append(l.departed, m)
	}
}

func (l *lease) unsettle(now time.Duration) { l.prolong(now, settleTime) }

// prolong keeps a healing split from ending within d.
func (l *lease) prolong(now, d time.Duration) {
	if l.calmAt != 0 && now-l.healAt < healLimit {
		l.calmAt = max(l.calmAt, now+d-settleTime)
	}
}

// missedSplit reports whether many peers have found a split that this one's baseline does not show.
// The baseline is then one side's, as when the peer joined or woke just after the cut.
func (l *lease) missedSplit(t tally) bool {
	return !l.split && t.foundSplit >= maxVotes && 3*t.foundSplit >= t.answers
}

func (l *lease) found() Standing {
	switch {
	case l.calmAt != 0:
		return Whole
	case l.split && !l.borrowed:
		return Split
	default:
		return CutOff
	}
}

// StillMerging keeps a healing split from counting as whole, while its two sides' data differ.
func (o *Overlay) StillMerging() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.lease.prolong(o.clock.Elapsed(), lingerTime)
}

// heal turns a finding into a standing: a split ends only after the views have settled.
func (l *lease) heal(found Standing, now time.Duration) Standing {
	switch {
	case found != Whole:
		l.split, l.calmAt = l.split || found == Split, 0
		return found
	case l.split && l.calmAt == 0:
		l.calmAt, l.healAt = now, now
	}
	if l.split && now-l.calmAt < settleTime {
		return Split
	}
	if l.split {
		l.healedAt = now
	}
	l.split, l.calmAt, l.frozen, l.fresh = false, 0, nil, false
	return Whole
}

// Standing returns this peer's standing right now. A peer that stores nothing holds no lease,
// and is Whole once it has joined.
func (o *Overlay) Standing() Standing {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.joined && !o.reach.verdict.stores() {
		return Whole
	}
	return o.standing()
}

func (o *Overlay) standing() Standing {
	standing, _ := o.lease.at(o.clock.Elapsed())
	if standing != o.lease.standing {
		o.grant(CutOff, 0)
		o.wakeRounds.raise() // timers stand still while a device is suspended
	}
	return standing
}

// grant sets the standing until a time.
func (o *Overlay) grant(standing Standing, until time.Duration) {
	l, now := &o.lease, o.clock.Elapsed()
	if before, _ := l.at(now); before == CutOff {
		l.troubleAt = now
	}
	if standing != l.standing {
		o.log.Info("standing changed", "standing", standing)
		o.changed.raise()
	}
	l.standing, l.until = standing, until
	switch {
	case standing == CutOff:
		l.until = 0
	case l.expiry != nil:
		l.expiry.Reset(until - now)
	default:
		l.expiry = time.AfterFunc(until-now, func() { o.tasks.spawn(func() { o.Standing() }) })
	}
}

func (o *Overlay) baseline() []Member {
	if o.lease.frozen != nil {
		return o.lease.frozen
	}
	members := o.currentView().Members
	for _, m := range o.lease.departed {
		if o.table.find(m.ID, m.Pos) == nil {
			members = append(slices.Clip(members), m)
		}
	}
	return members
}

// conclude acts on a check of our own.
func (o *Overlay) conclude(c *census, found Standing) {
	l, now := &o.lease, o.clock.Elapsed()
	wasFrozen, wasSplit := l.frozen != nil, l.split
	unmerged := func(m Member) bool {
		return c.heard[m.ID].Member && o.table.find(m.ID, m.Pos) == nil && o.isNear(m.Pos)
	}
	if l.split && slices.ContainsFunc(c.baseline, unmerged) {
		l.unsettle(now)
	}
	standing := l.heal(found, now)
	if standing == Whole {
		l.silent, l.waitedLong = c.silent(), false
		l.departed = slices.Delete(l.departed, 0, min(c.departed, len(l.departed)))
	} else if l.frozen == nil {
		l.frozen, l.frozenAt, l.departed = c.baseline, now, nil
	}
	if wasFrozen != (l.frozen != nil) || wasSplit != l.split {
		o.unsaved.arc = true
		o.saveSoon()
	}
	if standing != CutOff {
		l.checkedAt = c.began
	}
	l.borrowed, l.missing = false, nil
	o.grant(standing, c.began+leaseTime)
}

// borrow takes the standing that most of the answering peers report, for no longer than they
// have it. That serves a peer whose own baseline is missing or out of date.
func (o *Overlay) borrow(t tally) bool {
	l, now := &o.lease, o.clock.Elapsed()
	found := t.consensus(l.fresh)
	until := t.began + t.lease[found]
	if found == CutOff || until <= now {
		return false
	}
	l.departed = nil
	l.waitedLong = l.waitedLong || l.frozen != nil && now-l.frozenAt > lostAfter/2
	if l.fresh {
		// The peers that we were told of and cannot reach belong in the first baseline.
		for _, c := range o.pending {
			l.depart(c.member())
		}
	}
	if l.frozen != nil || l.fresh {
		o.unsaved.arc = true
		o.saveSoon()
	}
	if 3*t.healing >= t.count[Whole] && t.healing > 0 && now-l.healedAt > healSpread {
		l.split = true // the lenders are still merging, and so must we
	}
	l.borrowed, l.checkedAt = true, t.began
	o.grant(l.heal(found, now), until)
	return true
}

// tally counts what the peers that answered said of their own standing.
type tally struct {
	began   time.Duration
	answers int
	count   [Whole + 1]int
	lease   [Whole + 1]time.Duration // the longest reported
	// Those that are healing count as Whole, or they and their borrowers could keep each other Split.
	healing, foundSplit int
}

func (t *tally) add(s Status) {
	t.answers++
	if s.Standing == Split && s.Found == Whole {
		s.Standing = Whole
		t.healing++
	}
	t.foundSplit += btoi(s.Standing == Split && s.Found == Split)
	if s.Standing <= Whole {
		t.count[s.Standing]++
		t.lease[s.Standing] = max(t.lease[s.Standing], min(time.Duration(s.Lease)*time.Second, leaseTime))
	}
}

// consensus returns the standing that may be borrowed. Only a peer with no baseline borrows Split.
func (t tally) consensus(fresh bool) Standing {
	switch whole, split := t.count[Whole], t.count[Split]; {
	case 2*whole > t.answers, fresh && whole > split && 3*whole >= t.answers:
		return Whole
	case fresh && split > 0:
		return Split
	default:
		return CutOff
	}
}
