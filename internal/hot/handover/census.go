package handover

import (
	"cmp"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// Folded is the most records that a home takes back: its first pages, and those of two common words.
	Folded = 512
	// QuietFor is the time over which a term must have been cool for that.
	QuietFor = 5 * time.Second
)

// Census counts the newest records in a term's lanes, to decide whether and where those are closed.
type Census struct {
	shard.Limits
	turns  []wire.Turn
	newest map[shard.Handover]uint64
}

// Add takes what some replicas of one lane have said. It counts in each turn as many records as a quorum has,
// so two liars can add none. If they hide some, those are only folded with the rest.
func (c *Census) Add(lanes shard.Handover, answers [][]wire.Turn) {
	claims := map[uint64][]uint32{}
	for i, turns := range answers {
		for _, turn := range turns {
			if claims[turn.Start] == nil {
				claims[turn.Start] = make([]uint32, max(len(answers), ring.Quorum))
			}
			claims[turn.Start][i] = turn.Records
		}
	}
	if c.newest == nil {
		c.newest = map[shard.Handover]uint64{}
	}
	for start, counts := range claims {
		if slices.Sort(counts); counts[len(counts)-ring.Quorum] > 0 {
			c.turns = append(c.turns, wire.Turn{Start: start, Records: counts[len(counts)-ring.Quorum]})
			c.newest[lanes] = max(c.newest[lanes], shard.TurnEnd(start))
		}
	}
}

func recordsFrom(turns []wire.Turn, order uint64) (n int) {
	for _, turn := range turns {
		if turn.Start >= order {
			n += int(turn.Records)
		}
	}
	return n
}

// IsCool reports whether the lanes so far take too few posts to be needed. The margin keeps them from reopening.
func (c *Census) IsCool(now time.Time) bool {
	return float64(recordsFrom(c.turns, posting.OrderAt(now.Add(-QuietFor)))) < c.HomeRate/shortLoad/2*QuietFor.Seconds()
}

// Cut returns the lowest order above which the lanes so far have no more than Folded records.
func (c *Census) Cut() uint64 {
	slices.SortFunc(c.turns, func(a, b wire.Turn) int { return cmp.Compare(b.Start, a.Start) })
	n := 0
	for _, turn := range c.turns {
		if n += int(turn.Records); n > Folded {
			return shard.TurnEnd(turn.Start)
		}
	}
	return 0
}

// From returns the order from which some lanes are to be closed: the cut, or sooner if they fell silent sooner.
func (c *Census) From(lanes shard.Handover) uint64 {
	return max(min(c.Cut(), c.newest[lanes]), lanes.Range.Start)
}
