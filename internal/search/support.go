package search

import (
	"slices"

	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/wire"
)

// One liar can bring a deleted post, and its accomplices need only keep quiet about the tombstone. So a page
// speaks for a post by listing it, and never by having nothing against it.

// listing is what a page says that its shard has.
type listing struct {
	refs wire.Refs
	sums []posting.Sum
}

func listingOf(page *wire.Page) listing {
	l := listing{refs: page.Refs}
	for _, raw := range page.Records {
		l.sums = append(l.sums, posting.SumOf(raw))
	}
	return l
}

func (l listing) lists(r *posting.Record) bool {
	return slices.Contains(l.sums, r.Sum) || slices.Contains(l.refs, refOf(r))
}

// leastSupport returns the fewest of some pages that list any one due post, up to a quorum. Honest pages agree on
// those, so with fewer either side may be lying, until a whole set's worth have answered. A hand-over is no
// excuse, since the same liars can show one.
func (g *gather) leastSupport(pages []rankedPage, floor posting.ID) int {
	least := g.Needs()
	namesMore := func(route overlay.Route) bool { return min(len(route.Peers), ring.Replicas) > len(pages) }
	if g.read.Shard.Content() != shard.Posts || !slices.ContainsFunc(g.Routes(), namesMore) {
		return least
	}
	var counted []listing
	for _, p := range pages {
		counted = append(counted, listingOf(&p.Body))
	}
	for _, r := range g.askedBetween(floor, lower(g.read.High, posting.LastAt(g.dueUpTo()))) {
		if n := quorum.Count(counted, func(l listing) bool { return l.lists(r) }); n < least && g.isClaimedHere(r) {
			least = n
		}
	}
	return least
}

// isClaimedHere is false for a post that only another shard has shown, since it may be on its way from there.
func (g *gather) isClaimedHere(r *posting.Record) bool {
	lists := func(page *wire.Page) bool { return listingOf(page).lists(r) }
	return len(g.read.Doubted) > 0 || slices.ContainsFunc(g.received, lists)
}

// vouching returns the pages that list all of some results, and mark none.
func (g *gather) vouching(pages []rankedPage, results []*posting.Record) []rankedPage {
	return without(pages, func(p rankedPage) bool {
		return p.marksAny(results) || len(without(results, listingOf(&p.Body).lists)) > 0
	})
}

func (p rankedPage) marksAny(results []*posting.Record) bool {
	return len(marked(results, p.Body.Marks)) > 0
}

// marked returns the results that some marks bear on.
func marked(results []*posting.Record, marks []wire.Mark) []*posting.Record {
	return without(results, func(r *posting.Record) bool { return !slices.Contains(marks, wire.MarkOf(r.ID)) })
}
