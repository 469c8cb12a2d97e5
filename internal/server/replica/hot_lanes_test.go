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
	const perSecond, look = 170, 8_000_000
	rng, home := rand.New(rand.NewPCG(1, 2)), shard.Word("goal").Shard
	for _, width := range []uint8{16, 64} {
		lanes := shard.Lanes(0, width)
		for last := uint64(2 * look); last < lanes.Range.Last(); last += 100_000 {
			rate, _ := sampleRate(slowLanes, width, rng, func(lane int) (rate float64, _ bool) {
				for second := last / 1e6 * 1e6; second > last-look; second -= 1e6 {
					if int(home.Child(lanes, second).Lane) == 1+lane {
						rate += perSecond / (look / 1e6)
					}
				}
				return rate, true
			})
			if rate > slowLanes.LanesRate(width) {
				t.Fatalf("%d lanes take %d posts a second for %.0f", width, perSecond, rate)
			}
		}
	}
}

func TestLanesThatAreAllTooBusyCallForMore(t *testing.T) {
	for width := uint8(1); width < shard.MaxWidth; width++ {
		var asked atomic.Int32
		// Only the first two that are asked find the time to answer.
		busy := func(int) (float64, bool) { return 100, asked.Add(1) <= 2 }
		rate, ok := sampleRate(slowLanes, width, rand.New(rand.NewPCG(1, 2)), busy)
		if !ok || rate != 100*float64(width) {
			t.Errorf("%d lanes of 100 posts a second make %.0f", width, rate)
		}
	}
}

func TestATermGetsALaneForEachSixtyPostsASecond(t *testing.T) {
	now := time.Unix(1e9, 0)
	for rate, want := range map[float64]uint8{55: 0, 110: 2, 900: 16} {
		w := handover.Heat{Limits: limits}
		watch := w.Watch([]shard.Handover{shard.Lanes(posting.OrderAt(now), 1)}, now)
		if width := shard.WidthAt(w.Saw(watch, rate, true, now), posting.OrderAt(now)); width != want {
			t.Errorf("%v posts a second in one lane call for %d", rate, width)
		}
	}
}

func TestALaneAtItsRateFillsNoShardWithinItsEpoch(t *testing.T) {
	epoch := time.Duration(shard.EpochAt(0).Last()) * time.Microsecond
	if posts := limits.LaneRate * epoch.Seconds(); posts > float64(limits.Posts) {
		t.Errorf("it takes %.0f posts", posts)
	}
}

func TestAHomeGivesAFlareSixteenLanesWithinHalfASecond(t *testing.T) {
	const rate = 1500
	w, now := handover.Heat{Limits: limits}, time.Unix(1e9, 0)
	for range rate / 2 {
		now = now.Add(time.Second / rate)
		w.Note(wire.RefOf(posting.FirstAt(posting.OrderAt(now)), posting.Sum{}), false, now)
	}
	if lanes, _ := w.Flare(nil, now); lanes.Width != 16 {
		t.Errorf("it calls for %d", lanes.Width)
	}
}

// Each delete goes to a lane under every width that its epoch has had, so the first must not be narrow.
func TestAFlareAtAHomeThatIsShortOfUploadBeginsWithFourLanes(t *testing.T) {
	const rate = 1500
	w, fellow, now := handover.Heat{Limits: limits}, handover.Heat{Limits: limits}, time.Unix(1e9, 0)
	for hot := false; !hot; {
		now = now.Add(time.Second / rate)
		post := wire.RefOf(posting.FirstAt(posting.OrderAt(now)), posting.Sum{})
		fellow.Note(post, false, now)
		hot = w.Note(post, true, now)
	}
	if lanes, _ := w.Flare(nil, now); lanes.Width != 4 || !fellow.CallsFor(lanes, nil, now) {
		t.Errorf("it calls for %d, and its fellow agrees: %t", lanes.Width, fellow.CallsFor(lanes, nil, now))
	}
}
