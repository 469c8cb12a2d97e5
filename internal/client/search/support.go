package search

import (
	"slices"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// One liar can bring a deleted post, and its accomplices need only keep quiet about the tombstone. So a page
// speaks for a post by listing it, and never by having nothing against it.

// support is what the pages of one shard say for due posts. Honest ones agree on those, so where they
// differ either side may be lying, until a whole set's worth have answered.
type support struct {
	// divided says that less than a quorum list some post, which is worth a wait.
	divided bool
	testimony
}

// testimony has the posts that a quorum of some shard lists, and those that one of its pages lists at most.
// Another shard may speak for those that are referred, but not for the lone.
// Those that are confirmed have an honest holder's word. For the voted, it has fetched the proofs of all shards.
type testimony struct{ confirmed, voted, listed, referred, lone []*posting.Record }

func (t *testimony) hear(more testimony) {
	t.confirmed = append(t.confirmed, more.confirmed...)
	t.voted = append(t.voted, more.voted...)
	t.listed = append(t.listed, more.listed...)
	t.referred = append(t.referred, more.referred...)
	t.lone = append(t.lone, more.lone...)
}

// doubts reports whether a post may be a deleted one.
func (t *testimony) doubts(r *posting.Record) bool {
	return slices.Contains(t.lone, r) || slices.Contains(t.referred, r) && !slices.Contains(t.listed, r)
}

// supportOf weighs the pages behind a merged one. Honest holders drop a range that they have handed over at different
// times. Liars can show a hand-over too, so that is no excuse by itself: a quorum of the child must list the post.
func (g *gather) supportOf(pages []rankedPage, got *gathered) (s support) {
	if g.read.Shard.Content() != shard.Posts {
		return s
	}
	namesMore := func(route overlay.Route) bool { return min(len(route.Peers), ring.Replicas) > len(pages) }
	wholeSet := !slices.ContainsFunc(g.Routes(), namesMore)
	for _, r := range g.askedBetween(got.floor, lower(g.read.High, posting.LastAt(g.dueUpTo()))) {
		n := quorum.Count(pages, func(p rankedPage) bool { return p.lists(r) })
		if n >= g.NeedsToConfirm() {
			s.confirmed = append(s.confirmed, r)
		}
		switch {
		case n >= g.Needs():
			s.listed = append(s.listed, r)
		case wholeSet:
		case !g.answersFor(r, len(pages)): // it may be on its way from the shard that has shown it
		case n == g.Needs()-1: // as two liars beside one late replica would leave
			s.divided = true
		case len(shard.Covering(got.handovers, g.read.Shard.OrderOf(r.ID))) > 0:
			s.divided, s.referred = true, append(s.referred, r)
		default:
			s.divided, s.lone = true, append(s.lone, r)
		}
	}
	return s
}

// answersFor reports whether any of this shard's holders has listed a post, or marked it. A mark lapses once so
// many pages lack the tombstone that one is honest, since a lane also marks the live posts that its rival has.
func (g *gather) answersFor(r *posting.Record, pages int) bool {
	isMarked := pages < ring.Confirming && slices.Contains(g.markers.of(r), g.read.Shard)
	return isMarked || slices.Contains(g.received, refOf(r))
}

// outvoted returns the references to posts that so many sure pages mark and do not list that one of those is honest.
// The liar who lists one is then not asked for it, nor the others for its tombstone, which would take two round trips.
func (g *gather) outvoted(answers []pageAnswer) (refs []wire.Ref) {
	sure := without(answers, func(a pageAnswer) bool { return a.Body.Partial })
	if len(sure) <= ring.Confirming || g.read.Shard.Content() != shard.Posts {
		return nil
	}
	tombstones := g.pool.versions(g.read.Low, func(v version) bool { return v.Kind == posting.Tombstone })
	markedBy := map[wire.Mark][]int{}
	for i, a := range sure {
		marks := slices.Clone(a.Body.Marks)
		for _, r := range tombstones {
			if slices.Contains(a.Body.Listed, refOf(r)) {
				marks = append(marks, wire.MarkOf(r.ID))
			}
		}
		for _, mark := range slices.Compact(slices.Sorted(slices.Values(marks))) {
			markedBy[mark] = append(markedBy[mark], i)
		}
	}
	for _, a := range answers {
		for _, ref := range a.Body.Refs {
			lacks := func(i int) bool { return !slices.Contains(sure[i].Body.Listed, ref) }
			if quorum.Count(markedBy[ref.Mark()], lacks) > ring.Confirming {
				refs = append(refs, ref)
			}
		}
	}
	return refs
}

// weighTestimony ends a coverage above the first result that may be deleted, or doubts it if that leaves no full page.
func (s *scan) weighTestimony(c *coverage) {
	results := s.pool.results(c.floor)
	switch i := slices.IndexFunc(results, c.doubts); {
	case i >= s.least():
		c.floor = results[i].ID.Next()
	case i >= 0:
		c.doubtful = true
	}
}

func (p rankedPage) lists(r *posting.Record) bool { return slices.Contains(p.Body.Listed, refOf(r)) }

func (p rankedPage) marks(r *posting.Record) bool {
	return slices.Contains(p.Body.Marks, wire.MarkOf(r.ID))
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

// of returns those that have marked a record and can hold it.
func (m markers) of(r *posting.Record) []shard.Shard {
	return without(m[wire.MarkOf(r.ID)], func(s shard.Shard) bool { return !s.Draws(r.ID) })
}

// markingRead is what a read that met marks leaves to the read for their proofs.
type markingRead struct {
	// routes spare that one a lookup.
	routes []overlay.Route
	// markedBy has the claims of the holders that made any. No number of other pages answers for them.
	markedBy map[peerid.ID]claims
}

// claims are the marks of a holder's pages, and whether those imply others.
type claims struct {
	marks   []wire.Mark
	implied bool
}

// bearOnAny reports whether they may be about one of some IDs. No IDs stand for all.
func (c claims) bearOnAny(ids []posting.ID) bool {
	isMarked := func(id posting.ID) bool { return slices.Contains(c.marks, wire.MarkOf(id)) }
	return c.implied || len(c.marks) > 0 && len(ids) == 0 || slices.ContainsFunc(ids, isMarked)
}

// with adds a read of the same shard, unless its page is in doubt or from relays.
func (m markingRead) with(got reading) markingRead {
	if got.doubtful || got.relayed {
		return m
	}
	for _, a := range got.by.Answers() {
		c := m.markedBy[a.From]
		c = claims{slices.Concat(c.marks, a.Body.Marks), c.implied || !a.Body.Unmarked.IsZero()}
		if !c.bearOnAny(nil) {
			continue
		}
		if m.markedBy == nil {
			m.markedBy = map[peerid.ID]claims{}
		}
		m.routes, m.markedBy[a.From] = got.by.Routes(), c
	}
	return m
}
