package search

import (
	"cmp"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A shard whose range has lost members says up to what date it may lack posts. A page of posts that ends above that
// date is whole. Below it, a gap that the range still waits on is a doubt like any other. A loss is final: the scan
// counts as complete, so that writes and cursors go on, and only the answer is marked.

var gapKinds = [wire.GapKinds]api.GapKind{
	wire.GapAccepted: api.GapAccepted, wire.GapLost: api.GapLost, wire.GapUnreachable: api.GapUnreachable,
}

func (g *gather) gapOf(p rankedPage) wire.Gap { return g.plausible(p.Body.Gap) }

// plausible bounds a gap. A date beyond any that an honest replica gives says no more than that one.
func (g *gather) plausible(gap wire.Gap) wire.Gap {
	if gap.Kind == wire.NoGap {
		return wire.Gap{}
	}
	latest := g.networkNow().Add(2 * lease.Overhang).Unix()
	return wire.Gap{Until: min(max(gap.Until, 1), latest), Kind: min(gap.Kind, wire.GapUnreachable)}
}

// leastGap returns the pages that are confirmed by themselves with the mildest and earliest gap, and that gap.
// So liars can hide a gap only as they could hide a post. agreed is false if too few name it to rule them out.
func (g *gather) leastGap(all []rankedPage) (pages []rankedPage, gap wire.Gap, agreed bool) {
	if !slices.ContainsFunc(all, func(p rankedPage) bool { return p.Body.Gap.Kind != wire.NoGap }) {
		return all, gap, true
	}
	enough := standard(g.confirmed)
	if !enough(all, len(all)) {
		enough = g.convincing
	}
	pages, gap.Kind = lowest(all, enough, func(p rankedPage) wire.GapKind { return g.gapOf(p).Kind })
	pages, gap.Until = lowest(pages, enough, func(p rankedPage) int64 { return g.gapOf(p).Until })
	names := func(p rankedPage) bool { return g.gapOf(p).Kind >= gap.Kind && g.gapOf(p).Until >= gap.Until }
	return pages, gap, quorum.Count(all, names) >= g.Needs()
}

// lowest returns the least value for which the pages that do not exceed it are enough, and those pages.
func lowest[V cmp.Ordered](all []rankedPage, enough standard, of func(rankedPage) V) (pages []rankedPage, value V) {
	values := make([]V, len(all))
	for i, p := range all {
		values[i] = of(p)
	}
	for _, value = range slices.Sorted(slices.Values(values)) {
		if pages = without(all, func(p rankedPage) bool { return of(p) > value }); enough(pages, len(pages)) {
			break
		}
	}
	return pages, value
}

// joinGaps returns a gap that covers two.
func joinGaps(a, b wire.Gap) wire.Gap {
	return wire.Gap{Until: max(a.Until, b.Until), Kind: max(a.Kind, b.Kind)}
}

// above returns the first ID that is newer than a gap.
func above(gap wire.Gap) posting.ID {
	return posting.FirstAt(posting.OrderAt(time.Unix(gap.Until, 0)) + 1)
}

// passGap takes the gap off a scan that has all it needs above it, and ends the scan there.
func (p *progress) passGap() {
	if p.gap.Kind == wire.NoGap || !p.progressed || p.home.Content() != shard.Posts {
		return
	}
	switch start := above(p.gap); {
	case p.coverage.floor.Compare(start) >= 0:
		p.gap = wire.Gap{}
	case start.Compare(p.high) <= 0 && (len(p.pool.results(start)) >= p.least() || p.suffices(start)):
		p.coverage.floor, p.gap = start, wire.Gap{}
	}
}

// awaitsGap reports whether the scan reaches into a gap that may yet be filled.
func (c coverage) awaitsGap() bool { return c.gap.Kind == wire.GapUnreachable }

// settleGap makes a doubt of such a gap. Beside any other doubt it has no date.
func (c *coverage) settleGap() {
	awaits := c.awaitsGap()
	if c.doubtful || !c.progressed {
		c.gap = wire.Gap{}
	}
	c.doubtful = c.doubtful || awaits
}

// nameGap puts a gap into a shard's account.
func nameGap(account *api.ShardAnswer, gap wire.Gap) {
	if account.Gap, account.GapUntil = gapKinds[gap.Kind], (time.Time{}); gap.Kind != wire.NoGap {
		account.GapUntil = time.Unix(gap.Until, 0).UTC()
	}
}

// aboveLoss returns the first ID that is newer than the loss which an account names, if it names one.
func aboveLoss(s api.ShardAnswer) (_ posting.ID, isLoss bool) {
	return above(wire.Gap{Until: s.GapUntil.Unix()}), s.Gap == api.GapLost || s.Gap == api.GapAccepted
}

// passLosses takes the losses off the accounts of a finding whose page is full above them. It then ends there.
// A part of a search may be short, and so reach into a loss, though the other parts fill the page.
func (f *finding) passLosses(want int) {
	for i := range f.shards {
		s := &f.shards[i]
		start, isLoss := aboveLoss(*s)
		if newer := from(f.results, start); isLoss && f.sure() && len(newer) >= max(want, 1) {
			f.results, f.floor = newer, higher(f.floor, start)
			nameGap(s, wire.Gap{})
		}
	}
}
