package search

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Nobody relies on a hand-over before every replica with a lease has it. So a reader follows one that a quorum shows,
// and leaves one that five pages lack. Any other is a claim: one honest holder beside four liars looks like one
// inventor beside four honest holders. But children with no record can be left, whoever is right, so the reader
// looks there. It tries a few of a page's claims for all of them, since an inventor can make hundreds.

// handoversOf returns the hand-overs to follow, and the claims that have yet to be tried.
func (g *gather) handoversOf(pages []rankedPage, floor posting.ID, enough standard) (follow, untried []shard.Handover) {
	claimed := map[shard.Handover]bool{}
	for h, n := range g.handoversShown(pages, floor) {
		lacking := without(pages, func(p rankedPage) bool {
			return g.read.Shard.OrderOf(p.Body.Floor) > h.Range.Last() || slices.Contains(p.Body.Handovers, h)
		})
		mayBeHidden := len(lacking) == ring.Confirming && g.NeedsToConfirm() == ring.Confirming
		switch denied := n < len(pages) && enough(lacking, len(pages)); {
		case denied && !mayBeHidden:
		case n >= g.Needs():
			follow = append(follow, h)
		default:
			claimed[h] = true
		}
	}
	believed, now := map[shard.Handover]bool{}, posting.OrderAt(g.networkNow())
	for _, p := range pages {
		// A range that has yet to begin holds no due post.
		claims := without(p.Body.Handovers, func(h shard.Handover) bool {
			return !claimed[h] || h.Lanes() > 0 && h.Range.Start > now
		})
		if len(claims) == 0 {
			continue
		}
		tried := worthTrying(claims)
		if !slices.ContainsFunc(tried, func(h shard.Handover) bool { return g.hasRecords[h] }) {
			untried = append(untried, slices.DeleteFunc(tried, g.isTried)...)
			continue
		}
		for _, h := range claims {
			believed[h] = true
		}
	}
	return slices.AppendSeq(follow, maps.Keys(believed)), untried
}

// worthTrying returns the widest of the two oldest ranges, and of the newest. Of two true ones in a row, one has
// records: only the last can still be undrained, and an epoch is left empty only after one that was busy.
func worthTrying(claims []shard.Handover) []shard.Handover {
	widestFirst := func(a, b shard.Handover) int { return cmp.Or(byEnd(a, b), b.Lanes()-a.Lanes()) }
	isSame := func(a, b shard.Handover) bool { return a.Range == b.Range }
	ranges := slices.CompactFunc(slices.SortedFunc(slices.Values(claims), widestFirst), isSame)
	return slices.Delete(ranges, min(2, len(ranges)-1), len(ranges)-1)
}

func byEnd(a, b shard.Handover) int { return cmp.Compare(a.Range.Last(), b.Range.Last()) }

func (g *gather) isTried(claim shard.Handover) bool {
	_, tried := g.hasRecords[claim]
	return tried
}

// tryClaims looks into the children of those that a read is waiting for, unless it has begun to.
// A few lanes are worth that from the fourth page on, and many only once no further page is likely to settle it.
func (s *scan) tryClaims(g *gather, driver *quorum.Driver[wire.Page], begun map[shard.Handover]bool) {
	for _, claim := range g.untried {
		isEarly := claim.Lanes() > fewLanes || len(g.Answers()) < ring.Confirming
		if begun[claim] || isEarly && !g.Late() && g.Waiting() {
			continue
		}
		begun[claim] = true
		driver.Meanwhile(func(ctx context.Context) func() {
			found, sure := s.hasAnyRecord(ctx, g.read.Shard.Children(claim))
			return func() { g.hasRecords[claim] = found || !sure }
		})
	}
}

// hasAnyRecord reports whether some shards or their children have one, and if not, whether they have all said so.
func (s *scan) hasAnyRecord(ctx context.Context, in []shard.Shard) (found, sure bool) {
	look := s.scanOfAll(in[0], shard.Top(), 1)
	look.ration = s.ration
	c := look.coverFrom(context.WithValue(ctx, subscriptionsKey{}, nil), posting.ID{}, shard.Top(), in...)
	return len(look.pool.versions(posting.ID{}, func(version) bool { return true })) > 0, c.finished
}

// handoversShown counts the pages that show each hand-over of the range from a floor upwards.
func (g *gather) handoversShown(pages []rankedPage, floor posting.ID) map[shard.Handover]int {
	shown, orderOf := map[shard.Handover]int{}, g.read.Shard.OrderOf
	for _, p := range pages {
		onPage := map[shard.Handover]bool{}
		for _, h := range p.Body.Handovers {
			if !onPage[h] && h.Range.Overlaps(orderOf(floor), orderOf(g.read.High)) {
				onPage[h] = true
				shown[h]++
			}
		}
	}
	return shown
}
