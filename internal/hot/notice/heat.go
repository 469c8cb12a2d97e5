// Package notice takes what a home's replicas know, that its term is hot, to all who route to it. The home sends
// a few signatures, whatever the term's rate or the network's size, and needs no answer.
package notice

import (
	"math"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// CrowdRate is the searches a second for one query that five replicas should not carry. Each level is levelStep times the last.
	CrowdRate           = 12
	levelStep, maxLevel = 4, 6
	// crowdPeriod is the grain of time in which replicas attest a crowd, so that they sign the same bytes.
	crowdPeriod = 8 * time.Second

	// Lanes are news from lanesAhead before their range begins until lanesBehind after it ends. Members who have
	// heard of them keep them for lanesKept, so that deletes, and posts that were held up, find theirs.
	lanesAhead, lanesBehind, lanesKept = time.Minute, 90 * time.Second, 10 * time.Minute
)

// IsNews reports whether a fact is well formed and about the present.
func IsNews(h wire.Heat, now time.Time) bool {
	if h.Query == 0 {
		return h == wire.Heat{Home: h.Home, Lanes: h.Lanes} && h.Lanes.Width > 0 &&
			shard.Shard{Home: h.Home}.Allows(h.Lanes) &&
			h.Lanes.Range.Overlaps(posting.OrderAt(now.Add(-lanesBehind)), posting.OrderAt(now.Add(lanesAhead)))
	}
	return h.Lanes == shard.Handover{} && h.Level <= maxLevel &&
		wire.PeriodAt(now.Add(-2*posting.ClockSlack), crowdPeriod) <= h.Period && h.Period <= wire.PeriodAt(now.Add(posting.ClockSlack), crowdPeriod)
}

// leastRate is the searches a second at which a level begins.
func leastRate(level uint8) float64 { return CrowdRate * math.Pow(levelStep, float64(level)) }
