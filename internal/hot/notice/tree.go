package notice

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/overlay"
)

const (
	// Each herald starts a tree of its own. In the storm one tree misses a third of the members, and four miss one in a hundred.
	heralds = 4
	// heraldsFrom is the first herald's rank behind the home: beyond the peers that a crowd keeps busy.
	heraldsFrom = 20
	// fanOut reaches a full-size table in three hops.
	fanOut = 13
)

// heraldsOf returns the members that gather a home's signatures. Tables that differ by a member still share three.
func heraldsOf(view *overlay.View, home ring.Position) []overlay.Member {
	behind := view.Successors(home, heraldsFrom+heralds)
	return behind[max(len(behind)-heralds, 0):]
}

// replicasOf returns those whose signatures count, or nothing if the table does not reach so far.
func replicasOf(view *overlay.View, home ring.Position) (ids []peerid.ID) {
	if view.Covers(home) {
		for _, m := range view.Successors(home, ring.Replicas) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// branch is a member, and the arc that it is to tell. That is nil for a leaf.
type branch struct {
	to  peerid.Peer
	arc *ring.Arc
}

// branches returns whom a member tells, so that all others on an arc are told once.
func branches(view *overlay.View, arc ring.Arc, self peerid.ID, rng *rand.Rand) []branch {
	var members []overlay.Member
	for _, m := range view.Members {
		if arc.Contains(m.Pos) {
			members = append(members, *m)
		}
	}
	slices.SortFunc(members, func(a, b overlay.Member) int { return cmp.Compare(a.Pos-arc.From-1, b.Pos-arc.From-1) })
	return divide(members, self, rng)
}

// divide cuts members into runs, and draws one of each to tell the rest. The divider sees to its own run.
func divide(members []overlay.Member, self peerid.ID, rng *rand.Rand) (all []branch) {
	runs := min(len(members), fanOut)
	for i := range runs {
		run := members[i*len(members)/runs : (i+1)*len(members)/runs]
		switch own := slices.ContainsFunc(run, func(m overlay.Member) bool { return m.ID == self }); {
		case own && len(run) > 1:
			all = append(all, divide(run, self, rng)...)
		case len(run) > 1:
			all = append(all, branch{run[rng.IntN(len(run))].Peer, &ring.Arc{From: run[0].Pos - 1, To: run[len(run)-1].Pos}})
		case !own:
			all = append(all, branch{to: run[0].Peer})
		}
	}
	return all
}
