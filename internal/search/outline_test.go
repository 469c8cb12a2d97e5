package search

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
)

func TestLiarsCannotNarrowAnOutline(t *testing.T) {
	home, now := shard.Word("#storm").Shard, posting.OrderAt(noon)
	lanes := shard.Handover{Range: shard.RangeAt(now, shard.LaneDepth), LaneBits: 2}
	invented := shard.Handover{Range: lanes.Range, LaneBits: 8}
	honest := outline{since: 7, vacant: lanes.Range.Start, lanes: []shard.Handover{lanes}, asOf: time.Now()}
	for name, lie := range map[string]outline{
		"no past and no lanes": {since: math.MaxUint64},
		"other lanes":          {since: 7, vacant: honest.vacant, lanes: []shard.Handover{invented}},
		"nothing known":        {vacant: math.MaxUint64},
	} {
		lie.asOf = time.Now()
		for honests := 1; honests <= ring.Quorum; honests++ {
			o, ok := agreed(home, append(slices.Repeat([]outline{honest}, honests), lie, lie), ring.Quorum)
			hidesLanes := o.vacant <= now && !slices.Contains(o.lanes, lanes)
			if !ok || o.since > honest.since || o.vacant < honest.vacant || hidesLanes || slices.Contains(o.lanes, invented) {
				t.Errorf("%s, against %d: %+v", name, honests, o)
			}
			if honests == ring.Quorum && (o.since != honest.since || o.vacant != honest.vacant) {
				t.Errorf("%s spoils a quorum's outline: %+v", name, o)
			}
		}
	}
}

func TestAnOldOutlineIsNotReliedOn(t *testing.T) {
	fresh, old := outline{since: 7, asOf: time.Now()}, outline{since: 7, asOf: time.Now().Add(-maxAge)}
	if _, ok := agreed(shard.Word("#storm").Shard, []outline{fresh, old}, witnesses); ok || old.encode() != nil {
		t.Error("an outline that may lack a due post counts")
	}
}
