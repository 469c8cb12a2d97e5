package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/hot/handover"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// foldLasts is how long a holder relies on its lanes' word. A lane that loses its closure saves nothing for longer.
const foldLasts = lease.DoubtLasts / 2

// folds is what this peer knows of the closed lanes of its homes.
type folds struct {
	*memo[ring.Position, homeFolds]
}

type homeFolds struct {
	of map[shard.Handover]*fold
	// floor is the order below which lanes are left as they are, and coolSince when the term was last found to be hot.
	floor     uint64
	coolSince time.Time
}

// awaitsSettling reports whether any lane has said that it will settle after some time.
func (h *homeFolds) awaitsSettling(after time.Time) bool {
	for _, one := range h.of {
		if slices.ContainsFunc(slices.Collect(maps.Values(one.uncopied)), after.Before) {
			return true
		}
	}
	return false
}

// fold is that of one hand-over's lanes.
type fold struct {
	// asked is the order from which they are to be closed, and closed the lowest from which any may be.
	asked, closed uint64
	// uncopied has the numbers of the lanes that are left, and when each is next worth asking.
	// The home has all of the others' records from copied on.
	uncopied map[uint8]time.Time
	copied   uint64
	// begun is by the network's clock.
	begun time.Time
}

// isWithin reports whether a fold, which may be nil, was begun less than some time ago.
func (f *fold) isWithin(age time.Duration, now time.Time) bool {
	return f != nil && now.Sub(f.begun) < age
}

func newFold(lanes shard.Handover, asked, closed uint64, now time.Time) *fold {
	f := &fold{asked: asked, closed: closed, uncopied: map[uint8]time.Time{}, begun: now}
	for lane := range 1 << lanes.LaneBits {
		f.uncopied[uint8(lane)] = time.Time{}
	}
	return f
}

// note takes the order from which a lane has been copied for good, or else how soon it settles, if it is closed.
func (f *fold) note(lane uint8, from uint64, settlesIn time.Duration) {
	if _, awaited := f.uncopied[lane]; !awaited {
		return // the fold that asked has been displaced, and this one knows only of closures
	}
	if from != 0 {
		delete(f.uncopied, lane)
		f.copied = max(f.copied, from)
	} else if settlesIn > 0 {
		f.uncopied[lane] = time.Now().Add(settlesIn)
	}
}

func newFolds() folds {
	blank := func() *homeFolds { return &homeFolds{of: map[shard.Handover]*fold{}} }
	return folds{newMemo[ring.Position](maxWarmHomes, blank)}
}

// lanesLeft counts those that a home has yet to copy, and returns the ones that are worth asking now.
func (f folds) lanesLeft(home shard.Shard) (due []shard.Shard, left int) {
	f.with(home.Home, func(h *homeFolds) {
		for lanes, one := range h.of {
			left += len(one.uncopied)
			for _, lane := range home.Children(lanes) {
				if at, uncopied := one.uncopied[lane.Lane]; uncopied && !time.Now().Before(at) {
					due = append(due, lane)
				}
			}
		}
	})
	return due, left
}

// noteClosed has the home keep what it has of a lane from some order on.
func (f folds) noteClosed(lane shard.Shard, from uint64) {
	f.with(lane.Home, func(h *homeFolds) {
		one := cmp.Or(h.of[lane.Lanes()], &fold{closed: from})
		one.closed, h.of[lane.Lanes()] = min(one.closed, from), one
	})
}

// closedAmong returns the order from which each of a shard's hand-overs is closed, if it is.
func (f folds) closedAmong(s shard.Shard, held []shard.Handover) handover.Closed {
	closed := handover.Closed{}
	f.each(s, held, func(lanes shard.Handover, one *fold) { closed[lanes] = one.closed })
	return closed
}

// foldedOf returns those of a shard's hand-overs that readers need not follow to their ends.
func (f folds) foldedOf(s shard.Shard, now time.Time) (folded []wire.Folded) {
	f.withAny(s.Home, func(h *homeFolds) {
		for lanes, one := range h.of {
			if one.copied != 0 && len(one.uncopied) <= wire.MaxUnfolded && one.isWithin(foldLasts, now) {
				except := slices.Sorted(maps.Keys(one.uncopied))
				folded = append(folded, wire.Folded{Lanes: lanes, From: one.copied, Except: except})
			}
		}
	})
	return folded
}

func (f folds) each(s shard.Shard, among []shard.Handover, do func(shard.Handover, *fold)) {
	if !slices.ContainsFunc(among, hasLanes) {
		return
	}
	f.withAny(s.Home, func(h *homeFolds) {
		for _, lanes := range among {
			if one := h.of[lanes]; one != nil {
				do(lanes, one)
			}
		}
	})
}

func hasLanes(h shard.Handover) bool { return h.LaneBits > 0 && !h.IsClosure() }
