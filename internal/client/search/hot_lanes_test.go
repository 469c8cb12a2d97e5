package search

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestALaneIsAskedForItsShare(t *testing.T) {
	for _, c := range []struct{ page, lanes, share int }{
		{1, 4, 1}, {20, 1, 20}, {20, 4, 10}, {100, 4, 35}, {100, 16, 12}, {20, 32, 3},
	} {
		if share := likelyShare(c.page, c.lanes); share != c.share {
			t.Errorf("one of %d lanes is asked for %d of %d, not %d", c.lanes, share, c.page, c.share)
		}
	}
}

func TestOnlyAReadOfThePresentBeginsWithASample(t *testing.T) {
	home := shard.Word("storm").Shard
	for age, want := range map[time.Duration]int{0: 4, time.Hour: 0} {
		f := frontier{seen: map[shard.Shard]bool{}, sample: sampling{size: fewLanes, offset: 30}}
		order := posting.OrderAt(noon.Add(-age))
		f.follow(home, shard.Top(), []shard.Handover{shard.Lanes(order, 4), shard.Lanes(order, 32)}, noon)
		if sampled := quorum.Count(f.sources, isSampled); len(f.sources) != 32 || sampled != want {
			t.Errorf("%v ago: %d of %d lanes are read first", age, sampled, len(f.sources))
		}
	}
}

func TestALaneIsReadOnlyAsFarAsCouldChangeThePage(t *testing.T) {
	results := make([]*posting.Record, 30)
	for i := range results {
		results[i] = &posting.Record{ID: posting.FirstAt(uint64(100 - i))}
	}
	p := &progress{scan: &scan{want: 20}, frontier: frontier{low: posting.FirstAt(1)}}
	lane := &source{shard: shard.Shard{Lane: 2}, high: shard.Top()}
	if low := p.lowFor(lane, results); low != results[21].ID {
		t.Errorf("with a page and more in hand, a lane is read down to %d", low.Order())
	}
	if p.lowFor(lane, results[:21]) != p.low || p.lowFor(&source{high: shard.Top()}, results) != p.low {
		t.Error("a read was cut short without results to spare, or of a shard that is no lane")
	}
}

func TestProofsAreAskedOnlyOfTheLanesThatCanHoldThem(t *testing.T) {
	home, post := shard.Word("storm").Shard, must(alice.Post(noon, "storm")).ID
	earlier := posting.FirstAt(post.Order() - 1)
	lanes := shard.Lanes(post.Order(), 16)
	if home.Child(lanes, earlier.Order()) == home.Child(lanes, post.Order()) {
		t.Fatal("the two posts are in one lane")
	}
	f := frontier{seen: map[shard.Shard]bool{}, only: []posting.ID{post, earlier}}
	if f.follow(home, post, []shard.Handover{lanes}, noon); len(f.sources) != len(f.only) {
		t.Fatalf("%d lanes are read for two posts", len(f.sources))
	}
	for i, id := range f.only {
		if src := f.sources[i]; src.shard != home.Child(lanes, id.Order()) || !slices.Contains(src.mayHold(f.only), id) {
			t.Errorf("lane %d is asked about %v, not %v", src.shard.Lane, src.mayHold(f.only), id)
		}
	}
}

func TestExpectedLanesAreDroppedIfTheHomeLacksThem(t *testing.T) {
	home := shard.Word("storm").Shard
	first := &source{shard: home, high: shard.Top(), first: true}
	f := frontier{sources: []*source{first}, seen: map[shard.Shard]bool{}}
	invented := shard.Lanes(posting.OrderAt(noon), shard.MaxWidth)
	held := shard.Lanes(invented.Range.Start, 4)
	f.follow(home, shard.Top(), []shard.Handover{invented, held}, noon)
	if f.advance(reading{from: first, gathered: gathered{handovers: []shard.Handover{held}}}, noon); len(f.sources) != 4 {
		t.Errorf("%d shards are left to read", len(f.sources))
	}
}

// Otherwise a contact's word on the lanes sends the reader to them, though it has the page.
func TestARelaysPageStandsForTheLanes(t *testing.T) {
	home, floor := shard.Word("storm").Shard, must(alice.Post(noon.Add(-2*time.Second), "storm")).ID
	lanes := []shard.Handover{shard.Lanes(posting.OrderAt(noon), 4)}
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
