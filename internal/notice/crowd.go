package notice

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/wire"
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
	// reads are the latest, oldest first.
	reads []read
	// levels counts those that have been attested in period.
	levels uint8
	period uint64
}

type read struct {
	at int64
	by uint32
}

// note counts a read, and returns the facts that it is the first to bear out. They include the lower
// levels, so that replicas whose counts differ still make a quorum.
func (c *crowd) note(q query, by peerid.ID, now time.Time) (facts []wire.Heat) {
	next := read{now.UnixNano(), binary.BigEndian.Uint32(by[:])}
	if slices.ContainsFunc(c.reads[max(len(c.reads)-regulars, 0):], func(r read) bool { return r.by == next.by }) {
		return nil
	}
	if c.reads = append(c.reads, next); len(c.reads) <= crowdSample {
		return nil
	}
	span := time.Duration(next.at - c.reads[0].at).Abs()
	c.reads = slices.Delete(c.reads, 0, 1)
	if period := wire.PeriodAt(now, crowdPeriod); period != c.period {
		c.period, c.levels = period, 0
	}
	for ; c.levels <= maxLevel && leastRate(c.levels)*span.Seconds() <= crowdSample; c.levels++ {
		facts = append(facts, wire.Heat{Home: q.home, Query: q.hash, Level: c.levels, Period: c.period})
	}
	return facts
}
