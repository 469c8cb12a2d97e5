package search

import (
	"testing"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

func TestOnePeersWordIsGoodForFewLanesAndOwnsUpToTheRest(t *testing.T) {
	order := posting.OrderAt(noon)
	for _, c := range []struct {
		widths  [4]uint8
		repeats bool
		lanes   int
		handed  bool
	}{
		{[4]uint8{0, 3}, true, 3, false},
		{[4]uint8{0, 64}, false, fewLanes, false},
		{[4]uint8{0, 64}, true, fewLanes, true},
		{[4]uint8{12, 64, 8}, true, 12, true},
		{[4]uint8{64, 0, 0, 64}, true, 64, false},
	} {
		tail := new(Reader).NewTail(shard.Word("storm").Shard, shard.Filter{}, false, len(c.widths), noon)
		for i, s := range tail.seats {
			if c.widths[i] > 0 {
				s.lanes = []shard.Handover{shard.Lanes(order, c.widths[i])}
			}
			if c.repeats {
				s.lanesBefore = s.lanes
			}
		}
		if lanes, handed := len(tail.Lanes()), tail.Handed() >= order; lanes != c.lanes || handed != c.handed {
			t.Errorf("%+v: it reads %d lanes, and counts their epoch as handed over: %t", c, lanes, handed)
		}
	}
}
