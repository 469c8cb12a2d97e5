package replica

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/murmur-search/murmur/internal/replica/handover"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/wire"
)

// folds is what this peer knows of the closed lanes of its homes.
type folds struct {
	mu    sync.Mutex
	homes *simplelru.LRU[ring.Position, *homeFolds]
}

type homeFolds struct {
	of map[shard.Handover]*fold
	// floor is the order below which lanes are left as they are, and coolSince when the term was last found to be hot.
	floor     uint64
	coolSince time.Time
}

// fold is that of one hand-over's lanes.
type fold struct {
	// asked is the order from which they are to be closed, and closed the lowest from which any may be.
	asked, closed uint64
	// uncopied are the lanes that are left. The home has all of the others' records from copied on.
	uncopied []shard.Shard
	copied   uint64
}

func newFolds() *folds {
	homes, _ := simplelru.NewLRU[ring.Position, *homeFolds](maxWarmHomes, nil) // fails only for a size below 1
	return &folds{homes: homes}
}

func (f *folds) with(home shard.Shard, do func(*homeFolds)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	h, ok := f.homes.Get(home.Home)
	if !ok {
		h = &homeFolds{of: map[shard.Handover]*fold{}}
		f.homes.Add(home.Home, h)
	}
	do(h)
}

// noteClosed has the home keep what it has of a lane from some order on.
func (f *folds) noteClosed(lane shard.Shard, from uint64) {
	f.with(shard.Shard{Home: lane.Home}, func(h *homeFolds) {
		one := cmp.Or(h.of[lane.Lanes()], &fold{closed: from})
		one.closed, h.of[lane.Lanes()] = min(one.closed, from), one
	})
}

// closedAmong returns the order from which each of a shard's hand-overs is closed, if it is.
func (f *folds) closedAmong(s shard.Shard, held []shard.Handover) handover.Closed {
	closed := handover.Closed{}
	f.each(s, held, func(lanes shard.Handover, one *fold) { closed[lanes] = one.closed })
	return closed
}

// foldedOf returns those of a shard's hand-overs that readers need not follow to their ends.
// A lane must also hear of those that are only begun, since it may be among the ones that have been copied.
func (f *folds) foldedOf(s shard.Shard, orBegun bool) (folded []wire.Folded) {
	f.mu.Lock()
	defer f.mu.Unlock()
	h, ok := f.homes.Get(s.Home)
	if !ok {
		return nil
	}
	for lanes, one := range h.of {
		if orBegun {
			folded = append(folded, wire.Folded{Lanes: lanes, From: one.closed})
		} else if one.copied != 0 && len(one.uncopied) == 0 {
			folded = append(folded, wire.Folded{Lanes: lanes, From: one.copied})
		}
	}
	return folded
}

func (f *folds) each(s shard.Shard, among []shard.Handover, do func(shard.Handover, *fold)) {
	if !slices.ContainsFunc(among, hasLanes) {
		return
	}
	f.with(s, func(h *homeFolds) {
		for _, lanes := range among {
			if one := h.of[lanes]; one != nil {
				do(lanes, one)
			}
		}
	})
}

func hasLanes(h shard.Handover) bool { return h.LaneBits > 0 && !h.IsClosure() }
