package replica

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/transport"
)

const (
	// turnSpacing lets a set settle between one newcomer and the next.
	turnSpacing = 100 * time.Millisecond
	// turnPatience is how long a successor can keep a newcomer waiting.
	turnPatience = 15 * time.Second
)

// turn spaces out joins. A peer first copies its window as a non-member, and then asks its
// successor for leave to become one, so that a crowd cannot replace a whole set at once.
type turn struct {
	// from is the successor that we are asking, since asking.
	from    transport.ID
	asking  time.Time
	granted bool
	// given is when we last let a newcomer in.
	given time.Time
}

// join announces a peer that has caught up, and reports whether it is still waiting for its turn.
func (l *leasing) join(t *table, now time.Duration) bool {
	first := slices.IndexFunc(t.stretches, func(s stretch) bool { return s.rank == 0 })
	member := l.Overlay.IsMember()
	l.mu.Lock()
	if member {
		l.turn.asking, l.turn.granted = time.Time{}, false
	}
	if member || t.behind(now) || first < 0 {
		l.turn.from = transport.ID{}
		l.mu.Unlock()
		return false
	}
	if l.turn.from = t.stretches[first].Named[0].ID; l.turn.asking.IsZero() {
		l.turn.asking, l.hurry, l.nextHurry = time.Now(), 0, time.Time{}
	}
	due := l.turn.granted || time.Since(l.turn.asking) > turnPatience
	l.mu.Unlock()
	if due {
		l.Overlay.Announce()
	} else {
		l.hurry = min(l.hurry, 2*firstHurry)
	}
	return !due
}

// resignIfBehind gives up the place of a peer whose disk keeps it from serving, if another can take
// it. The peer goes on trying to copy its window, and joins again once that works.
func (l *leasing) resignIfBehind(t *table, now time.Duration) {
	if t.behind(now) && len(l.view.Members) > ring.Replicas && l.Overlay.IsMember() {
		l.Log.Warn("the disk takes no more writes, so this peer stops storing until it does")
		l.Overlay.Resign()
	}
}

// behind reports whether the peer lacks a lease somewhere that it is, or would be, a replica.
func (t *table) behind(now time.Duration) bool {
	return slices.ContainsFunc(t.stretches, func(s stretch) bool { return s.rank < ring.Replicas && !s.Fresh(now) })
}

// giveTurn reports whether a newcomer may join just before us now.
func (r *Replica) giveTurn(t *table) bool {
	if slices.ContainsFunc(t.stretches, func(s stretch) bool { return s.rank == 0 && !s.Settled() }) {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.turn.given) < turnSpacing {
		return false
	}
	r.turn.given = time.Now()
	return true
}
