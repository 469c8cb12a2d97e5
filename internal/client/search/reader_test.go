package search

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestACursorBelongsToItsSearch(t *testing.T) {
	c := cursor{list: 1, high: posting.LastAt(posting.OrderAt(noon))}
	encoded := *c.encode(stormFilter)
	// Apps keep cursors across an upgrade.
	if pinned := "AQEABkdmcuNQAP_______________________________1-aO7w"; encoded != pinned {
		t.Errorf("got %q, want %q", encoded, pinned)
	}
	if got, err := parseCursor(encoded, stormFilter); err != nil || got != c {
		t.Errorf("it comes back as %+v, %v", got, err)
	}
	if _, err := parseCursor(encoded, shard.Filter{Mode: shard.Query, Text: "calm"}); !errors.Is(err, api.ErrInvalid) {
		t.Errorf("in another search: %v", err)
	}
	for i := 1; i < len(encoded); i++ {
		for _, damaged := range []string{encoded[:i], encoded[:i] + string(encoded[i]^1) + encoded[i+1:]} {
			if _, err := parseCursor(damaged, stormFilter); !errors.Is(err, api.ErrInvalid) {
				t.Errorf("%q: %v", damaged, err)
			}
		}
	}
}

func FuzzCursor(f *testing.F) {
	f.Add(*cursor{high: shard.Top()}.encode(stormFilter), stormFilter.Text)
	f.Fuzz(func(t *testing.T, encoded, query string) {
		filter := shard.Filter{Mode: shard.Query, Text: query}
		switch c, err := parseCursor(encoded, filter); {
		case err != nil && !errors.Is(err, api.ErrInvalid):
			t.Fatalf("unexpected kind of error: %v", err)
		case err == nil && (c.list > 1 || c.high.Compare(shard.Top()) > 0 || encoded != "" && *c.encode(filter) != encoded):
			t.Fatalf("%q parses as %+v", encoded, c)
		}
	})
}

func TestPagingGivesEachResultOnceHoweverFarEachScanGets(t *testing.T) {
	var posts []*posting.Record
	var everything wire.Page
	for i := range 30 {
		post := must(alice.Post(noon.Add(-time.Duration(i)*time.Second), "storm"))
		posts, everything.Records = append(posts, post), append(everything.Records, post.Raw)
	}
	rng := rand.New(rand.NewPCG(1, 1))
	for round := range 100 {
		var shown []posting.ID
		for next := new(shard.Top()); next != nil; {
			p, limit := stormPool(*next), 1+rng.IntN(12)
			p.verifier.Signature = func(_, _, _ []byte) bool { return true }
			if err := p.take(t.Context(), &everything, p.low, p.high); err != nil {
				t.Fatal(err)
			}
			reached := coverage{progressed: true}
			if floor := posts[rng.IntN(len(posts))].ID; rng.IntN(3) > 0 && floor.Compare(*next) <= 0 {
				reached.floor = floor
			}
			var results []*posting.Record
			if results, next = p.page(reached, limit); len(results) > limit {
				t.Fatalf("round %d: %d results for a limit of %d", round, len(results), limit)
			}
			shown = append(shown, idsOf(results)...)
		}
		if !slices.Equal(shown, idsOf(posts)) {
			t.Fatalf("round %d: the pages held %v", round, shown)
		}
	}
}

func TestSinceIsIncludedAndUntilIsNot(t *testing.T) {
	id := must(alice.Post(noon, "storm")).ID
	for _, offset := range []time.Duration{-time.Microsecond, -1, 0, 1, time.Microsecond} {
		at := noon.Add(offset)
		for query, want := range map[*text.Query]bool{{Since: at}: offset <= 0, {Until: at}: offset > 0} {
			low, high, possible := boundsOf(query, shard.Top())
			if got := possible && low.Compare(id) <= 0 && id.Compare(high) <= 0; got != want {
				t.Errorf("since %v until %v: got %v", query.Since, query.Until, got)
			}
		}
	}
	for _, query := range []*text.Query{{Since: noon, Until: noon}, {Until: time.Unix(0, 0)}} {
		if _, _, possible := boundsOf(query, shard.Top()); possible {
			t.Errorf("since %v until %v leaves room for a post", query.Since, query.Until)
		}
	}
}

func TestALaterPageThatGotNowhereCanBeAskedAgain(t *testing.T) {
	high := posting.LastAt(posting.OrderAt(noon))
	if _, next := stormPool(high).page(coverage{}, api.DefaultLimit); next == nil || *next != high {
		t.Errorf("the search goes on at %v", next)
	}
}
