package replica

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/ring"
)

// join announces a peer that has copied its window as a non-member. One that has nobody to catch
// up from does not wait while the sets are short of five: they will re-form better with it.
func (l *leasing) join(t *table, standing overlay.Standing, now time.Duration) {
	placed := slices.ContainsFunc(t.stretches, func(s stretch) bool { return s.rank == 0 })
	needed := len(l.view.Members) < ring.Replicas && slices.ContainsFunc(t.stretches, func(s stretch) bool { return s.longStuck() })
	// With much of the network gone, its window is far wider than it will be once the others are back.
	ranks := ring.Replicas
	if standing == overlay.Split {
		ranks = ring.Quorum
	}
	if placed && (needed || !t.behindWithin(ranks, now)) && !l.Overlay.IsMember() {
		l.Overlay.Announce()
	}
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
func (t *table) behind(now time.Duration) bool { return t.behindWithin(ring.Replicas, now) }

func (t *table) behindWithin(ranks int, now time.Duration) bool {
	return slices.ContainsFunc(t.stretches, func(s stretch) bool { return s.rank < ranks && !s.Fresh(now) })
}
