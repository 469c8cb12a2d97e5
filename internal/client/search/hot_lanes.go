package search

import (
	"math"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/proto/quorum"
)

// Lanes take turns, so a page lies in a few of them if the term was hot, and in all of them if it was not. A reader
// has time for few waves. It reads at once all that the page probably lies in, and asks each only for its part.

// yield is what the newest turns of the lanes that have been read in one range gave.
type yield struct{ lanes, matches int }

// noteYield counts a lane's newest turn.
func (p *progress) noteYield(got reading) {
	if lane := got.from.shard; lane.LaneBits > 0 && !got.from.again {
		y, high := p.yields[lane.Range], got.from.high
		p.yields[lane.Range] = yield{y.lanes + 1, y.matches + got.by.matchesBetween(posting.FirstAt(shard.TurnStart(high.Order())), high)}
	}
}

func (p *progress) lanesRead() (n int) {
	for _, y := range p.yields {
		n += y.lanes
	}
	return n
}

// joinsWave reports whether a lane is read beside those of its range that are under way, however many they are.
// A relay's reads are rationed, and in a strained network so are a reader's.
func (p *progress) joinsWave(src *source, results []*posting.Record) bool {
	if src.shard.LaneBits == 0 || p.relaying || p.Endpoint.Strained() {
		return false
	}
	if len(results) == 0 && p.lanesRead() >= fewLanes {
		return true // the term has fallen silent, and a trial of each range would only halve the pace
	}
	underWay := quorum.Count(p.sources, func(s *source) bool { return s.reading && s.shard.Range == src.shard.Range })
	if underWay == 0 {
		return false
	}
	if 1<<src.shard.LaneBits <= someLanes && p.want > hot.UsualDepth {
		return true // at most rates a long page lies in all of so few
	}
	y := p.yields[src.shard.Range]
	missing := p.want - quorum.Count(results, func(r *posting.Record) bool { return r.ID.Compare(src.high) > 0 })
	return y.lanes >= fewLanes && float64(underWay)*atLeast(y.matches) < float64(missing)*float64(y.lanes)
}

// laneShare is the most results that one of so many lanes is likely to have in a page.
func laneShare(page int, laneBits uint8) int {
	return min(page, max(likelyShare(page, 1<<laneBits), shard.PostsInATurn(laneBits)))
}

// likelyShare is an even share of a page and two standard deviations.
func likelyShare(page, among int) int {
	even := float64(page) / float64(among)
	return min(page, int(math.Ceil(even+2*math.Sqrt(even))))
}

// lowFor returns the ID down to which a source is read. A lane's records of a whole minute lie between
// those of the others, so once there are enough results, it is asked only for what could displace one.
func (p *progress) lowFor(src *source, results []*posting.Record) posting.ID {
	spare := p.want / 8 // another lane may hold the tombstones of some
	if src.shard.LaneBits == 0 || p.relaying || len(results)-spare < p.want {
		return p.low
	}
	return higher(p.low, lower(results[p.want+spare-1].ID, src.high))
}
