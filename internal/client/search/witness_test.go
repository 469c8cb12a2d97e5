package search

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// The other pages do not say what supersedes such a record, so a deleted post could come back that way.
func TestAPageAddsNothingOutsideTheRangeThatItWasAskedFor(t *testing.T) {
	p, post := stormPool(shard.Top()), must(alice.Post(noon, "storm"))
	if err := p.take(t.Context(), &wire.Page{Records: [][]byte{post.Raw}}, p.low, posting.FirstAt(post.ID.Order()-1)); err != nil || len(p.results(p.low)) > 0 {
		t.Errorf("the post is a result, or the page was refused: %v", err)
	}
}

func TestAPageOfProofsAddsOnlyWhatWasDoubted(t *testing.T) {
	p, doubted, slipped := stormPool(shard.Top()), must(alice.Post(noon, "storm")), must(alice.Post(noon, "another storm"))
	err := p.take(t.Context(), &wire.Page{Records: [][]byte{doubted.Raw, slipped.Raw}}, p.low, p.high, doubted.ID)
	if results := p.results(p.low); err != nil || len(results) != 1 || results[0].ID != doubted.ID {
		t.Errorf("%d posts are results: %v", len(results), err)
	}
}

func TestOnlyFourOutlinesThatAgreeEndASearch(t *testing.T) {
	term := shard.Word("storm")
	for name, c := range map[string]struct {
		sinces []uint64
		want   uint64
	}{
		"a fourth has not answered":    {[]uint64{9, 9, 9}, 0},
		"it knows an older post":       {[]uint64{9, 9, 9, 5}, 5},
		"one of five says it is young": {[]uint64{9, 9, 20, 9, 9}, 9},
		"four of five say so":          {[]uint64{20, 20, 9, 20, 20}, 9},
	} {
		var h hints
		for _, since := range c.sinces {
			note := wire.EncodeNote(wire.Advice{Outline: &wire.Outline{Since: since}})
			h.note(term.Shard.Home, overlay.Route{Note: note}, time.Now())
		}
		if low, _ := h.oldestMatch([]shard.Term{term}); low.Order() != c.want {
			t.Errorf("%s: the search ends at %d, not %d", name, low.Order(), c.want)
		}
	}
}
