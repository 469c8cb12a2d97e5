package replica

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

// A set is retired by its own members, who forget it once newcomers have pushed them witnessRanks away. So joins must
// not outrun retirement. A member lets one newcomer at a time into the gap before it, and only while its sets are settled.

const (
	// turnLasts ends the turn of a newcomer that has not entered.
	turnLasts = 2 * time.Second
	// doorPatience is how long a newcomer waits for one member, who may be hostile.
	doorPatience = 2 * time.Minute
)

// door is the turn that a member has given. Replica.mu guards it.
type door struct {
	to    peerid.ID
	until time.Duration
}

// admits reports whether a newcomer may enter now, and if so gives it the turn.
func (d *door) admits(newcomer peerid.ID, t *table, now time.Duration) bool {
	taken := now < d.until && newcomer != d.to && !t.lists(d.to)
	if taken || !t.settled(now) {
		return false
	}
	*d = door{newcomer, now + turnLasts}
	return true
}

// settled reports whether the peer has a lease and no other open set wherever it is, or would be, a replica.
func (t *table) settled(now time.Duration) bool {
	return !slices.ContainsFunc(t.stretches, func(s stretch) bool { return s.rank < ring.Replicas && (!s.Fresh(now) || !s.Settled()) })
}

// knocking is our request to a partner for a turn. Replica.mu guards it.
type knocking struct {
	wanted bool
	// refusals counts those in a row, and turnUntil is when the last turn that it gave ends.
	refusals  int
	turnUntil time.Duration
}

// hear takes the answer to a knock that was sent at a time.
func (k *knocking) hear(refused bool, asked time.Duration) {
	if refused {
		k.refusals++
	} else {
		k.refusals, k.turnUntil = 0, asked+turnLasts
	}
}

// pause returns the time until the next poll, which is sooner than usual after the first refusals.
func (k *knocking) pause(usual time.Duration) time.Duration {
	if !k.wanted || k.refusals == 0 {
		return usual
	}
	return min(usual, firstHurry*time.Duration(k.refusals))
}

// doorstep is the member whose turn a newcomer has been ready for, and since when.
type doorstep struct {
	member peerid.ID
	since  time.Duration
}

// awaitTurn asks the member after self for a turn, and reports whether the newcomer has one or has waited long enough.
func (l *leasing) awaitTurn(t *table, self ring.Position, now time.Duration) bool {
	next := l.view.Successors(self, 1)
	if len(next) == 0 || t.behind(now) {
		l.stopKnocking()
		return false
	}
	if l.waitsAt.member != next[0].ID {
		l.waitsAt = doorstep{next[0].ID, now}
	}
	if now-l.waitsAt.since > doorPatience {
		return true
	}
	if !t.settled(now) {
		l.stopKnocking()
		return false
	}
	return l.knockAt(next[0].ID, now)
}

func (l *leasing) stopKnocking() { l.knockAt(peerid.ID{}, 0) }

// knockAt has the polls of one partner, and of no other, ask for a turn. It reports whether that one has given it.
func (l *leasing) knockAt(member peerid.ID, now time.Duration) (hasTurn bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for id, p := range l.partners {
		if id != member {
			p.knocking = knocking{}
			continue
		}
		if !p.knocking.wanted {
			p.knocking.wanted = true
			p.nudge.Raise()
		}
		hasTurn = now < p.knocking.turnUntil
	}
	return hasTurn
}
