package notice

import (
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// A rate is taken over crowdSample reads, so that chance seldom doubles it. None of them is by one of the regulars who read just before.
	crowdSample, regulars = 32, 8
	maxQueries            = 128
)

type query struct {
	home ring.Position
	hash uint32
}

// crowd counts one query's readers at a replica. Every search asks all five, so each sees the whole crowd.
type crowd struct {
	reads hot.Meter
	// levels counts those that have been attested in period.
	levels uint8
	period uint64
}

// note counts a read, and returns the facts that it is the first to bear out. They include the lower
// levels, so that replicas whose counts differ still make a quorum.
func (c *crowd) note(q query, by peerid.ID, now time.Time) (facts []wire.Heat) {
	at := time.Duration(now.UnixNano())
	if !c.reads.Note(by, at, regulars, crowdSample+1) {
		return nil
	}
	if period := wire.PeriodAt(now, crowdPeriod); period != c.period {
		c.period, c.levels = period, 0
	}
	for ; c.levels <= maxLevel && leastRate(c.levels) <= c.reads.Rate(crowdSample+1, at); c.levels++ {
		facts = append(facts, wire.Heat{Home: q.home, Query: q.hash, Level: c.levels, Period: c.period})
	}
	return facts
}
