package search

import (
	"cmp"
	"slices"

	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// foldedOf returns the lanes of which enough pages have the newest records.
func (g *gather) foldedOf(pages []rankedPage, handovers []shard.Handover, enough standard) (folded []wire.Folded) {
	for _, lanes := range handovers {
		from := func(p rankedPage) uint64 { return g.claimOf(p, lanes).From }
		showing := without(pages, func(p rankedPage) bool { return from(p) == 0 })
		slices.SortFunc(showing, func(a, b rankedPage) int { return cmp.Compare(from(a), from(b)) })
		for _, last := range showing {
			group := without(showing, func(p rankedPage) bool { return from(p) > from(last) })
			if enough(group, len(pages)) {
				except := g.unfolded(lanes, group, len(pages), enough)
				folded = append(folded, wire.Folded{Lanes: lanes, From: from(last), Except: except})
				break
			}
		}
	}
	return folded
}

// unfolded returns the lanes that so many of a group except that the rest are not enough.
func (g *gather) unfolded(lanes shard.Handover, group []rankedPage, outOf int, enough standard) (numbers []uint8) {
	for _, p := range group {
		numbers = append(numbers, g.claimOf(p, lanes).Except...)
	}
	slices.Sort(numbers)
	return slices.DeleteFunc(slices.Compact(numbers), func(lane uint8) bool {
		excepts := func(p rankedPage) bool { return slices.Contains(g.claimOf(p, lanes).Except, lane) }
		return enough(without(group, excepts), outOf)
	})
}

// claimOf returns how far a page stands for some lanes, with a From of 0 if it does not. It does so only down to its
// own floor, since other pages may come from holders that have yet to copy the records.
func (g *gather) claimOf(p rankedPage, lanes shard.Handover) (claim wire.Folded) {
	i := slices.IndexFunc(p.Body.Folded, func(f wire.Folded) bool { return f.Lanes == lanes })
	if i < 0 || len(p.Body.Folded[i].Except) > wire.MaxUnfolded {
		return claim
	}
	if claim = p.Body.Folded[i]; p.floor != g.read.Low {
		claim.From = max(claim.From, p.floor.Order()+1)
	}
	return claim
}
