package handover

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestACensusCutsBelowTheNewestRecordsWhateverTwoReplicasSay(t *testing.T) {
	lanes := lanesFrom(posting.OrderAt(time.Now()), 6)
	rivals, next := lanesFrom(lanes.Range.Start, 2), lanesFrom(lanes.Range.Last()+1, 6)
	turn := func(n uint64) uint64 { return lanes.Range.Start + n*shard.TurnEnd(0) }
	at := func(n uint64) time.Time { return posting.FirstAt(turn(n)).Time() }
	honest := []wire.Turn{
		{Start: turn(900), Records: Folded / 2}, {Start: turn(836), Records: Folded / 2}, {Start: turn(772), Records: 1},
	}

	for name, lie := range map[string][]wire.Turn{"none": nil, "a crowd": {{Start: turn(2000), Records: 1e6}}} {
		c := Census{Limits: shard.LimitsOf(false)}
		c.Add(next, [][]wire.Turn{nil, lie, lie})
		c.Add(lanes, [][]wire.Turn{lie, lie, honest, honest, honest})
		early := []wire.Turn{{Start: turn(5), Records: 9}}
		c.Add(rivals, [][]wire.Turn{early, early, early, lie})
		if c.From(next) != next.Range.Start || c.From(lanes) != turn(773) || c.From(rivals) != turn(6) {
			t.Errorf("with %s, the lanes close from %d, %d and %d", name, c.From(next), c.From(lanes), c.From(rivals))
		}
		if c.IsCool(at(900).Add(QuietFor)) || !c.IsCool(at(901).Add(QuietFor)) {
			t.Errorf("with %s, the term does not cool with its last turn", name)
		}
	}
}
