package search

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestALaneIsAskedForItsShareOrOneTurn(t *testing.T) {
	for _, c := range []struct{ page, laneBits, share int }{
		{1, 2, 1}, {20, 2, 10}, {100, 2, 35},
		{100, 4, 12}, {20, 6, 20}, {100, 6, 32}, {100, 8, 100},
	} {
		if share := laneShare(c.page, uint8(c.laneBits)); share != c.share {
			t.Errorf("one of %d lanes is asked for %d of %d, not %d", 1<<c.laneBits, share, c.page, c.share)
		}
	}
}

func TestALaneIsReadOnlyAsFarAsCouldChangeThePage(t *testing.T) {
	results := make([]*posting.Record, 30)
	for i := range results {
		results[i] = &posting.Record{ID: posting.FirstAt(uint64(100 - i))}
	}
	p := &progress{scan: &scan{want: 20}, frontier: frontier{low: posting.FirstAt(1)}}
	lane := &source{shard: shard.Shard{LaneBits: 2}, high: shard.Top()}
	if low := p.lowFor(lane, results); low != results[21].ID {
		t.Errorf("with a page and more in hand, a lane is read down to %d", low.Order())
	}
	if p.lowFor(lane, results[:21]) != p.low || p.lowFor(&source{high: shard.Top()}, results) != p.low {
		t.Error("a read was cut short without results to spare, or of a shard that is no lane")
	}
}

func TestProofsAreAskedOnlyOfTheLanesThatCanHoldThem(t *testing.T) {
	home, post := shard.Word("storm").Shard, must(alice.Post(noon, "storm")).ID
	earlier := posting.FirstAt(shard.TurnStart(post.Order()) - 1)
	lanes := shard.Handover{Range: shard.RangeAt(post.Order(), shard.LaneDepth), LaneBits: 4}
	if !lanes.Range.Contains(earlier.Order()) {
		t.Fatal("the two posts are in different ranges")
	}
	f := frontier{seen: map[shard.Shard]bool{}, only: []posting.ID{post, earlier}}
	if f.follow(home, post, []shard.Handover{lanes}, noon); len(f.sources) != len(f.only) {
		t.Fatalf("%d lanes are read for two posts", len(f.sources))
	}
	for i, id := range f.only {
		if src := f.sources[i]; src.shard != home.Child(lanes, id.Order()) || !slices.Equal(src.mayHold(f.only), []posting.ID{id}) {
			t.Errorf("lane %d is asked about %v, not %v", src.shard.Lane, src.mayHold(f.only), id)
		}
	}
	lane := f.sources[0]
	if f.advance(reading{from: lane, gathered: gathered{floor: post}}, noon); len(f.sources) != 1 {
		t.Error("a lane is read on below its last doubted post")
	}
}

func TestExpectedLanesAreDroppedIfTheHomeLacksThem(t *testing.T) {
	home := shard.Word("storm").Shard
	first := &source{shard: home, high: shard.Top(), first: true}
	f := frontier{sources: []*source{first}, seen: map[shard.Shard]bool{}}
	invented := shard.Handover{Range: shard.RangeAt(posting.OrderAt(noon), shard.LaneDepth), LaneBits: shard.MaxLaneBits}
	held := shard.Handover{Range: invented.Range, LaneBits: 2}
	f.follow(home, shard.Top(), []shard.Handover{invented, held}, noon)
	if f.advance(reading{from: first, gathered: gathered{handovers: []shard.Handover{held}}}, noon); len(f.sources) != 4 {
		t.Errorf("%d shards are left to read", len(f.sources))
	}
}

// Otherwise a contact's word on the lanes sends the reader to them, though it has the page.
func TestARelaysPageStandsForTheLanes(t *testing.T) {
	home, floor := shard.Word("storm").Shard, must(alice.Post(noon.Add(-2*time.Second), "storm")).ID
	lanes := []shard.Handover{{Range: shard.RangeAt(posting.OrderAt(noon), shard.LaneDepth), LaneBits: 2}}
	for _, relayed := range []bool{false, true} {
		first := &source{shard: home, high: shard.Top(), first: true}
		f := frontier{sources: []*source{first}, seen: map[shard.Shard]bool{}}
		f.follow(home, shard.Top(), lanes, noon)
		got := gathered{floor: floor, relayed: relayed}
		if !relayed {
			got.handovers = lanes
		}
		f.advance(reading{from: first, gathered: got}, noon)
		if reached, _ := f.floor(); (reached == floor) != relayed {
			t.Errorf("relayed %t: the search has got down to %v, and the page to %v", relayed, reached.Time(), floor.Time())
		}
	}

	var h hints
	for _, advice := range []wire.Advice{{Reach: 100}, {Lanes: lanes}} {
		h.note(home.Home, overlay.Route{Note: wire.EncodeNote(advice)}, time.Now())
	}
	if told := h.get(home.Home); told.lanes != nil {
		t.Error("lanes are read ahead for a query that has relays")
	}
}
