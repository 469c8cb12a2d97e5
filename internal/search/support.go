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

// support is what the pages of one shard say for due posts. Honest ones agree on those, so where they
// differ either side may be lying, until a whole set's worth have answered.
type support struct {
	// divided says that less than a quorum list some post, and lone that one page at most does.
	// Two liars beside one late replica leave two, which is worth a wait but no flag.
	divided, lone bool
	testimony
}

// testimony has the posts that some shards speak for, and those for which they refer to others.
type testimony struct{ listed, referred []*posting.Record }

func (t *testimony) hear(more testimony) {
	t.listed, t.referred = append(t.listed, more.listed...), append(t.referred, more.referred...)
}

// supportOf weighs the pages behind a merged one. Honest holders drop a range that they have handed over at different
// times. Liars can show a hand-over too, so that is no excuse by itself: a quorum of the child must list the post.
func (g *gather) supportOf(pages []rankedPage, got *gathered) (s support) {
	if g.read.Shard.Content() != shard.Posts {
		return s
	}
	namesMore := func(route overlay.Route) bool { return min(len(route.Peers), ring.Replicas) > len(pages) }
	wholeSet, isProof := !slices.ContainsFunc(g.Routes(), namesMore), len(g.read.Doubted) > 0
	for _, r := range g.askedBetween(got.floor, lower(g.read.High, posting.LastAt(g.dueUpTo()))) {
		n := quorum.Count(pages, func(p rankedPage) bool { return p.lists(r) })
		switch {
		case n >= g.Needs():
			s.listed = append(s.listed, r)
		case wholeSet:
		case !isProof && !g.answersFor(r): // it may be on its way from the shard that has shown it
		case n == g.Needs()-1:
			s.divided = true
		case !g.answersFor(r) || len(shard.Covering(got.handovers, g.read.Shard.OrderOf(r.ID))) > 0:
			s.referred = append(s.referred, r)
		default:
			s.divided, s.lone = true, true
		}
	}
	return s
}

// answersFor reports whether any of this shard's holders has listed a post, or marked it.
func (g *gather) answersFor(r *posting.Record) bool {
	return slices.Contains(g.received, refOf(r)) || slices.Contains(g.markers[wire.MarkOf(r.ID)], g.read.Shard)
}

// lacksSupport reports whether a result has been referred to other shards, and none speaks for it.
func (c coverage) lacksSupport(p *pool) bool {
	return len(c.referred) > 0 && slices.ContainsFunc(p.results(c.floor), func(r *posting.Record) bool {
		return slices.Contains(c.referred, r) && !slices.Contains(c.listed, r)
	})
}

// vouching returns the pages that list all of some results, and mark none.
func vouching(pages []rankedPage, results []*posting.Record) []rankedPage {
	return without(pages, func(p rankedPage) bool { return p.marksAny(results) || len(without(results, p.lists)) > 0 })
}

func (p rankedPage) lists(r *posting.Record) bool { return slices.Contains(p.Body.Listed, refOf(r)) }

func (p rankedPage) marksAny(results []*posting.Record) bool {
	return len(marked(results, p.Body.Marks)) > 0
}

// marked returns the results that some marks bear on.
func marked(results []*posting.Record, marks []wire.Mark) []*posting.Record {
	return without(results, func(r *posting.Record) bool { return !slices.Contains(marks, wire.MarkOf(r.ID)) })
}

// markers has the shards whose pages bear each mark.
type markers map[wire.Mark][]shard.Shard

func (m markers) add(by shard.Shard, marks []wire.Mark) {
	for _, mark := range marks {
		if !slices.Contains(m[mark], by) {
			m[mark] = append(m[mark], by)
		}
	}
}
