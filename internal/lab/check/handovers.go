package check

import (
	"slices"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// checkHandovers fails a run that was to test a kind of hand-over, if none of that kind took effect.
func (c *checker) checkHandovers() {
	require := func(needed, lanes bool, detail string) {
		if needed && !slices.ContainsFunc(c.Handovers, func(h history.Handover) bool {
			return h.Lanes > 0 == lanes && h.Holders >= quorum && h.Moved > 0
		}) {
			c.found.add(Violation{Kind: NoHandover, Op: "the run", Detail: detail})
		}
	}
	require(c.Run.NeedsRanges, false, "no range's records reached another shard")
	require(c.Run.NeedsLanes, true, "no post reached a lane")
}
