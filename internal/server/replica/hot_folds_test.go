package replica

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// beginFold returns folds with one of storm's under way.
func beginFold() (folds, shard.Handover) {
	f, lanes := newFolds(), shard.Handover{Range: shard.RangeAt(posting.OrderAt(noon), shard.LaneDepth), LaneBits: 2}
	f.with(storm.Home, func(h *homeFolds) { h.of[lanes] = newFold(lanes, lanes.Range.Start, lanes.Range.Start, noon) })
	return f, lanes
}

func TestAFoldThatIsForgottenWhileALaneAnswersClaimsNothing(t *testing.T) {
	for _, settlesIn := range []time.Duration{0, time.Second} {
		f, lanes := beginFold()
		for i := range ring.Position(maxWarmHomes) {
			f.noteClosed(shard.Shard{Home: 4 * i}.Child(lanes, 0), lanes.Range.Start)
		}
		lane, from := storm.Child(lanes, 0), lanes.Range.Start
		if f.noteClosed(lane, from); settlesIn > 0 {
			from = 0
		}
		f.each(storm, []shard.Handover{lanes}, func(_ shard.Handover, one *fold) { one.note(lane.Lane, from, settlesIn) })
		if folded := f.foldedOf(storm, noon); len(folded) > 0 {
			t.Errorf("one lane of four was copied, and readers are told of %v", folded)
		}
	}
}

func TestLooksAtOtherHomesDisplaceNoFold(t *testing.T) {
	f, lanes := beginFold()
	for i := range ring.Position(maxWarmHomes) {
		f.closedAmong(shard.Shard{Home: 4 * i}, []shard.Handover{lanes})
	}
	if _, left := f.lanesLeft(storm); left != 4 {
		t.Errorf("%d of 4 lanes are left to copy", left)
	}
}
