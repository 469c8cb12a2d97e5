package replica

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot/handover"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

var limits, slowLanes = shard.LimitsOf(false), shard.Limits{LaneRate: 30}

func TestOnlyATermAboveItsRateIsSpread(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for rate, within := range map[float64]time.Duration{
		limits.HomeRate * 2 / 3: 0, limits.HomeRate * 1.5: 20 * time.Second, 1500: time.Second / 2,
	} {
		w := handover.Heat{Limits: limits}
		start, hot := time.Unix(1e9, 0), false
		now := start
		for !hot && now.Sub(start) < time.Hour {
			now = now.Add(time.Duration(rng.ExpFloat64() / rate * float64(time.Second)))
			hot = w.Note(wire.RefOf(posting.FirstAt(posting.OrderAt(now)), posting.Sum{}), false, now)
		}
		if hot != (within > 0) || hot && now.Sub(start) > within {
			t.Errorf("at %v posts a second: spread %v after %v", rate, hot, now.Sub(start))
		}
	}
}

func TestPostsDatedInWholeSecondsDoNotCallForEverMoreLanes(t *testing.T) {
	const perSecond = 170
	rng, home := rand.New(rand.NewPCG(1, 2)), shard.Word("goal").Shard
	for _, span := range []uint64{handover.ShortLook, handover.LongLook} {
		for _, bits := range []uint8{4, 6} {
			lanes := shard.Handover{Range: shard.RangeAt(0, shard.LaneDepth), LaneBits: bits}
			for last := uint64(handover.LongLook); last < lanes.Range.Last(); last += 100_000 {
				rate, _ := sampleRate(slowLanes, bits, rng, func(lane int) (rate float64, _ bool) {
					for second := last / 1e6 * 1e6; second > last-span; second -= 1e6 {
						if int(home.Child(lanes, second).Lane) == lane {
							rate += perSecond / (float64(span) / 1e6)
						}
					}
					return rate, true
				})
				if rate > slowLanes.LanesRate(bits) {
					t.Fatalf("%d lanes take %d posts a second for %.0f", 1<<bits, perSecond, rate)
				}
			}
		}
	}
}

func TestLanesThatAreAllTooBusyCallForMore(t *testing.T) {
	for bits := uint8(1); bits < shard.MaxLaneBits; bits++ {
		var asked atomic.Int32
		// Only the first two that are asked find the time to answer.
		busy := func(int) (float64, bool) { return 100, asked.Add(1) <= 2 }
		rate, ok := sampleRate(slowLanes, bits, rand.New(rand.NewPCG(1, 2)), busy)
		if !ok || rate != float64(int(100)<<bits) {
			t.Errorf("%d lanes of 100 posts a second make %.0f", 1<<bits, rate)
		}
	}
}
