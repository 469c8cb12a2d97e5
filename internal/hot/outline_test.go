package hot

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

func TestLiarsCannotNarrowAnOutline(t *testing.T) {
	home, now := shard.Word("#storm").Shard, posting.OrderAt(time.Date(2026, 1, 1, 12, 0, 0, 0, time.UTC))
	lanes := shard.Lanes(now, 4)
	invented := shard.Lanes(now, shard.MaxWidth)
	honest := Outline{Since: 7, Vacant: lanes.Range.Start, Lanes: []shard.Handover{lanes}, AsOf: time.Now()}
	for name, lie := range map[string]Outline{
		"no past and no lanes": {Since: math.MaxUint64},
		"other lanes":          {Since: 7, Vacant: honest.Vacant, Lanes: []shard.Handover{invented}},
		"nothing known":        {Vacant: math.MaxUint64},
	} {
		lie.AsOf = time.Now()
		for honests := 1; honests <= ring.Quorum; honests++ {
			o, ok := Agreed(home, append(slices.Repeat([]Outline{honest}, honests), lie, lie), ring.Quorum)
			hidesLanes := o.Vacant <= now && !slices.Contains(o.Lanes, lanes)
			if !ok || o.Since > honest.Since || o.Vacant < honest.Vacant || hidesLanes || slices.Contains(o.Lanes, invented) {
				t.Errorf("%s, against %d: %+v", name, honests, o)
			}
			if honests == ring.Quorum && (o.Since != honest.Since || o.Vacant != honest.Vacant) {
				t.Errorf("%s spoils a quorum's outline: %+v", name, o)
			}
		}
	}
}

func TestAnOldOutlineIsNotReliedOn(t *testing.T) {
	fresh, old := Outline{Since: 7, AsOf: time.Now()}, Outline{Since: 7, AsOf: time.Now().Add(-MaxAge)}
	if _, ok := Agreed(shard.Word("#storm").Shard, []Outline{fresh, old}, 2); ok || old.Encode() != nil {
		t.Error("an outline that may lack a due post counts")
	}
}
