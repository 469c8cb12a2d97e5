package search

import (
	"slices"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// maxLoneHandovers is the most shards that are read on the word of less than a quorum.
const maxLoneHandovers = 4

// handoversOf returns the hand-overs to follow, and the number of shards behind those that neither a quorum shows nor
// enough pages lack. Nobody relies on a hand-over before every replica with a lease has it, so one that five pages lack
// is left. One that just four lack is contested: they may be hiding it, so it is followed if that costs little.
func (g *gather) handoversOf(
	pages []rankedPage, floor posting.ID, enough standard,
) (follow []shard.Handover, lone int, contested bool) {
	var doubtful []shard.Handover
	var behindDoubtful int
	// Pages in doubt get here only if the answer will be flagged, and must not leave it to one replica's inventions.
	for h, n := range g.handoversShown(pages, floor) {
		lacking := without(pages, func(p rankedPage) bool {
			return g.read.Shard.OrderOf(p.Body.Floor) > h.Range.Last() || slices.Contains(p.Body.Handovers, h)
		})
		denied := n < len(pages) && enough(lacking, len(pages))
		if denied && (len(lacking) != ring.Confirming || g.NeedsToConfirm() < ring.Confirming) {
			continue
		}
		switch contested = contested || denied; {
		case n >= g.Needs():
			follow = append(follow, h)
		case denied && n < witnesses: // or one inventor would cost every reader two round trips
		case denied:
			doubtful, behindDoubtful = append(doubtful, h), behindDoubtful+1<<h.LaneBits
		default:
			follow, lone = append(follow, h), lone+1<<h.LaneBits
		}
	}
	if lone+behindDoubtful <= maxLoneHandovers {
		follow = append(follow, doubtful...)
	}
	return follow, lone, contested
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
