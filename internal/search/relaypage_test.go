package search

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/wire"
)

// pageOf has n posts that lie 50 ms apart, from the given one downwards.
func pageOf(first, n int) *relayPage {
	page := &relayPage{}
	for i := range n {
		page.matches = append(page.matches, must(alice.Post(noon.Add(-time.Duration(first+i)*50*time.Millisecond), "storm")))
	}
	return page
}

func TestALaterPageIsSplicedFromSeveralTicks(t *testing.T) {
	r := &Reader{Config: Config{Verifier: stormPool(shard.Top()).verifier}}
	pages, all := []*relayPage{pageOf(0, 22), pageOf(15, 20), pageOf(30, 20)}, pageOf(0, 50).matches
	read := &wire.Read{Shard: shard.Word("storm").Shard, High: all[20].ID, Limit: usualPage}
	page := r.spliced(pages, read)
	if want := idsOf(all[20:42]); !slices.Equal(idsOf(page.matches), want) || page.floor != want[21] {
		t.Errorf("it has %d posts, or another floor", len(page.matches))
	}
	if age := time.Since(page.asOf); age < noon.Sub(page.floor.Time())+posting.ClockSlack {
		t.Errorf("it vouches for a time %v ago, when a post in one of its gaps could have been saved", age)
	}
	if read.High = shard.Top(); r.spliced(pages, read) != nil {
		t.Error("a first page was spliced")
	}
}

func TestOnlyAWholePageOfNewPostsReplacesTheLast(t *testing.T) {
	if last := pageOf(20, 44); !pageOf(0, 44).replaces(last) || pageOf(1, 44).replaces(last) || pageOf(0, 19).replaces(last) {
		t.Error("a page with an old post among its first twenty, or with fewer, counts as new; or a new one does not")
	}
}

// Otherwise a contact's word on the lanes sends the reader to them, though it has the page.
func TestARelaysPageStandsForTheLanes(t *testing.T) {
	home, floor := shard.Word("storm").Shard, pageOf(40, 1).matches[0].ID
	lanes := []shard.Handover{{Range: shard.RangeAt(posting.OrderAt(noon), shard.LaneDepth), LaneBits: 2}}
	for _, relayed := range []bool{false, true} {
		first := &source{shard: home, high: shard.Top(), first: true}
		f := frontier{sources: []*source{first}, seen: map[shard.Shard]bool{}}
		f.follow(home, shard.Top(), lanes, noon)
		f.advance(reading{from: first, gathered: gathered{floor: floor, relayed: relayed}}, noon)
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
