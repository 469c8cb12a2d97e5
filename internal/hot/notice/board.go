package notice

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	maxHomes, maxPerHome = 256, 16
	// longestCrowd bounds how long a crowd is believed in. If it is still there it then reaches the replicas, who attest it again.
	longestCrowd = time.Minute
	// A notice is spread again every repeatEvery, for members that were away. In that time a member passes it on once for each herald.
	repeatEvery = 20 * time.Second
	// LanesTrusted is how long lanes take posts after their last notice. A home that has lost its holders may have lost
	// the hand-over too, and the gap that it then names reaches only so far ahead.
	LanesTrusted = 3 * repeatEvery
)

// board is the notices that a member has checked.
type board struct {
	homes *simplelru.LRU[ring.Position, []*pinned]
}

type pinned struct {
	Heat wire.Heat
	// at is when it first came, heard when it last did, and heralded when this member last began its spread.
	at, heard, heralded time.Time
	// passed are the last times that it was passed on, oldest first.
	passed []time.Time
}

func newBoard() board { return board{newLRU[ring.Position, []*pinned](maxHomes)} }

func newLRU[K comparable, V any](size int) *simplelru.LRU[K, V] {
	cache, _ := simplelru.NewLRU[K, V](size, nil) // fails only for a size below 1
	return cache
}

func (b board) find(h wire.Heat) *pinned {
	all, _ := b.homes.Peek(h.Home)
	if i := slices.IndexFunc(all, func(p *pinned) bool { return p.Heat == h }); i >= 0 {
		return all[i]
	}
	return nil
}

// pin adds a notice. A full home gives up its oldest of the same kind, so that crowds, which anyone can feign, push out no lanes.
func (b board) pin(h wire.Heat, now time.Time) *pinned {
	all, _ := b.homes.Get(h.Home)
	alike := func(p *pinned) bool { return (p.Heat.Query == 0) == (h.Query == 0) }
	if others := slices.DeleteFunc(slices.Clone(all), alike); len(all)-len(others) == maxPerHome {
		oldest := slices.IndexFunc(all, alike)
		all = slices.Delete(all, oldest, oldest+1)
	}
	p := &pinned{Heat: h, at: now, heard: now}
	b.homes.Add(h.Home, append(all, p))
	return p
}

// lanes returns those of a home that have been known for some time and are still kept, the latest first.
func (b board) lanes(home ring.Position, knownFor time.Duration, now time.Time) (lanes []shard.Handover) {
	all, _ := b.homes.Get(home)
	for _, p := range all {
		end := p.Heat.Lanes.Range.Last()
		trusted := min(end, posting.OrderAt(now)) <= posting.OrderAt(p.heard.Add(LanesTrusted))
		if p.Heat.Query == 0 && trusted && end > posting.OrderAt(now.Add(-lanesKept)) && now.Sub(p.at).Abs() >= knownFor {
			lanes = append(lanes, p.Heat.Lanes)
		}
	}
	slices.SortFunc(lanes, func(a, b shard.Handover) int {
		return cmp.Or(cmp.Compare(b.Range.Start, a.Range.Start), cmp.Compare(b.Width, a.Width))
	})
	return lanes
}

// crowd returns a query's searches a second, or 0. A notice stands until there have been so many searches at its rate.
func (b board) crowd(q query, searches float64, now time.Time) (rate float64) {
	all, _ := b.homes.Get(q.home)
	for _, p := range all {
		likely, age := leastRate(p.Heat.Level)*math.Sqrt(levelStep), now.Sub(p.at).Abs()
		if p.Heat.Query == q.hash && age < longestCrowd && likely*age.Seconds() < searches {
			rate = max(rate, likely)
		}
	}
	return rate
}

// mayHerald reports whether it is time to spread the notice, and if so notes that.
func (p *pinned) mayHerald(now time.Time) bool {
	if now.Sub(p.heralded).Abs() < repeatEvery {
		return false
	}
	p.heralded = now
	return true
}

// mayPass is the same for passing it on. Without a bound, anyone could have a neighbourhood send a true notice round and round.
func (p *pinned) mayPass(now time.Time) bool {
	p.passed = slices.DeleteFunc(p.passed, func(at time.Time) bool { return now.Sub(at).Abs() >= repeatEvery/2 })
	if len(p.passed) == 2*heralds {
		return false
	}
	p.passed = append(p.passed, now)
	return true
}

// Forget empties the board. Homes that are still hot attest that again.
func (c *Crier) Forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.board.homes.Purge()
}
