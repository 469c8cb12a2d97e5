package notice

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const home = ring.Position(4 << 20)

var epoch = time.Unix(1_800_000_000, 0)

func lanesAt(at time.Time, width uint8) wire.Heat {
	return wire.Heat{Home: home, Lanes: shard.Lanes(posting.OrderAt(at), width)}
}

func crowdAt(at time.Time, level uint8) wire.Heat {
	return wire.Heat{Home: home, Query: 1, Level: level, Period: wire.PeriodAt(at, crowdPeriod)}
}

func TestOnlyWellFormedFactsAboutThePresentAreNews(t *testing.T) {
	both, deep := lanesAt(epoch, 2), lanesAt(epoch, 2)
	both.Query, both.Period, deep.Lanes.Range.Depth = 1, crowdAt(epoch, 0).Period, 64
	for h, want := range map[wire.Heat]bool{
		lanesAt(epoch, 2): true, lanesAt(epoch.Add(-time.Minute), 8): true, crowdAt(epoch, maxLevel): true,
		lanesAt(epoch.Add(-20*time.Minute), 2): false, lanesAt(epoch.Add(20*time.Minute), 2): false,
		lanesAt(epoch, 0): false, lanesAt(epoch, shard.MaxWidth+1): false,
		crowdAt(epoch.Add(-2*crowdPeriod), 0): false, crowdAt(epoch.Add(2*crowdPeriod), 0): false, crowdAt(epoch, maxLevel+1): false,
		both: false, deep: false,
	} {
		if IsNews(h, epoch) != want {
			t.Errorf("%+v: news is not %t", h, want)
		}
	}
}

func TestAReplicaAttestsEachLevelOfACrowdOnce(t *testing.T) {
	for _, c := range []struct {
		rate    float64
		readers int
		levels  []uint8
	}{{10, 200, nil}, {15, 200, []uint8{0}}, {250, 200, []uint8{0, 1, 2}}, {1000, regulars, nil}} {
		var counted crowd
		var levels []uint8
		for n := range int(7 * c.rate) {
			now := epoch.Add(time.Duration(float64(n) / c.rate * float64(time.Second)))
			for _, h := range counted.note(query{home, 1}, peerid.ID{byte(n % c.readers)}, now) {
				if levels = append(levels, h.Level); h != crowdAt(now, h.Level) {
					t.Errorf("it attests %+v", h)
				}
			}
		}
		if !slices.Equal(levels, c.levels) {
			t.Errorf("%d readers at %v a second: levels %v", c.readers, c.rate, levels)
		}
	}
}

func TestALargerCrowdIsBelievedInForLessLong(t *testing.T) {
	b := newBoard()
	b.pin(crowdAt(epoch, 0), epoch)
	b.pin(crowdAt(epoch, 2), epoch)
	for after, want := range map[time.Duration]float64{time.Second: 384, 10 * time.Second: 24, longestCrowd: 0} {
		if got := b.crowd(query{home, 1}, 3000, epoch.Add(after)); got != want || b.crowd(query{home, 3}, 3000, epoch) != 0 {
			t.Errorf("after %v: %v a second", after, got)
		}
	}
}

func TestCrowdsPushNoLanesOffTheBoard(t *testing.T) {
	b, few, many := newBoard(), lanesAt(epoch, 2), lanesAt(epoch, 6)
	b.pin(few, epoch)
	b.pin(many, epoch)
	for n := range uint32(3 * maxPerHome) {
		b.pin(wire.Heat{Home: home, Query: 1 + n}, epoch)
	}
	if all, _ := b.homes.Peek(home); len(all) != 2+maxPerHome || !slices.Equal(b.lanes(home, 0, epoch), []shard.Handover{many.Lanes, few.Lanes}) {
		t.Errorf("%d facts, with the lanes %v", len(all), b.lanes(home, 0, epoch))
	}
	if lanes := b.lanes(home, 0, epoch.Add(lanesKept+18*time.Minute)); lanes != nil {
		t.Errorf("minutes later it still gives %v", lanes)
	}
}

// Or writers would go on filling lanes that a home has lost, with posts that are newer than its gap.
func TestLanesTakePostsOnlyWhileTheirHomeRepeatsThem(t *testing.T) {
	b, lanes := newBoard(), lanesAt(epoch, 2)
	end := posting.FirstAt(lanes.Lanes.Range.Last()).Time()
	p := b.pin(lanes, epoch)
	if b.lanes(home, 0, epoch.Add(LanesTrusted)) == nil || b.lanes(home, 0, epoch.Add(2*LanesTrusted)) != nil {
		t.Error("lanes are not trusted for just as long as they should be")
	}
	if b.lanes(home, 0, end.Add(time.Minute)) != nil {
		t.Error("lanes that were not repeated are back once their epoch has ended")
	}
	if p.heard = end; b.lanes(home, 0, end.Add(lanesKept/2)) == nil {
		t.Error("lanes that lasted to their end are not kept for deletes")
	}
}

func TestLanesThatHaveJustComeCanBeLeftOut(t *testing.T) {
	b, few, later := newBoard(), lanesAt(epoch, 2), epoch.Add(time.Second)
	b.pin(few, epoch)
	b.pin(lanesAt(epoch, 6), later)
	if lanes := b.lanes(home, postsFollowIn, later); !slices.Equal(lanes, []shard.Handover{few.Lanes}) {
		t.Errorf("in use are %v", lanes)
	}
}

func TestANoticeCannotBeSentRoundAndRound(t *testing.T) {
	p, heralded, passed := &pinned{}, 0, 0
	for now := epoch; now.Before(epoch.Add(2 * repeatEvery)); now = now.Add(10 * time.Millisecond) {
		if p.mayHerald(now) {
			heralded++
		}
		if p.mayPass(now) {
			passed++
		}
	}
	if heralded != 2 || passed != 8*heralds {
		t.Errorf("heralded %d times and passed on %d", heralded, passed)
	}
}

func TestATreeTellsEveryMemberOnceInThreeHops(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for _, arc := range []ring.Arc{{From: 7, To: 7}, {From: 3 << 62, To: 1 << 62}} {
		view := &overlay.View{Arc: arc}
		for n := 0; n < 1789; {
			if pos := ring.Position(rng.Uint64()); arc.Contains(pos) {
				view.Members = append(view.Members, &overlay.Member{Peer: peerid.Peer{ID: peerid.ID{byte(n), byte(n >> 8)}}, Pos: pos})
				n++
			}
		}
		slices.SortFunc(view.Members, func(a, b *overlay.Member) int { return cmp.Compare(a.Pos, b.Pos) })
		told, herald := map[peerid.ID]bool{}, view.Members[100].Peer
		var tell func(b branch, hops int)
		tell = func(b branch, hops int) {
			if told[b.to.ID] || hops > 3 {
				t.Fatalf("a member is told twice, or after %d hops", hops)
			}
			if told[b.to.ID] = true; b.arc != nil {
				for _, next := range branches(view, *b.arc, b.to.ID, rng) {
					tell(next, hops+1)
				}
			}
		}
		if tell(branch{herald, &arc}, 0); len(told) != len(view.Members) {
			t.Errorf("%d members were told", len(told))
		}
	}
}
