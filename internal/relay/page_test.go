package relay

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/wire"
)

var (
	noon  = time.Date(2026, 1, 2, 12, 0, 0, 0, time.UTC)
	alice = posting.Signer{Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
)

// pageOf has n posts that lie 50 ms apart, from the given one downwards.
func pageOf(first, n int) *relayPage {
	page := &relayPage{}
	for i := range n {
		post, _ := alice.Post(noon.Add(-time.Duration(first+i)*50*time.Millisecond), "storm") // the text is valid
		page.Matches = append(page.Matches, post)
	}
	return page
}

func TestALaterPageIsSplicedFromSeveralTicks(t *testing.T) {
	r := &Relay{Config: Config{Verifier: &posting.Verifier{Now: func() time.Time { return noon }}}}
	pages, all := []*relayPage{pageOf(0, 22), pageOf(15, 20), pageOf(30, 20)}, pageOf(0, 50).Matches
	read := &wire.Read{Shard: shard.Word("storm").Shard, High: all[20].ID, Limit: hot.UsualPage}
	page := r.spliced(pages, read)
	if want := all[20:42]; !slices.EqualFunc(page.Matches, want, func(a, b *posting.Record) bool { return a.ID == b.ID }) || page.Floor != want[21].ID {
		t.Errorf("it has %d posts, or another floor", len(page.Matches))
	}
	if age := time.Since(page.AsOf); age < noon.Sub(page.Floor.Time())+posting.ClockSlack {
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

func TestTooManyMarksLeaveAPageSureOfWhatItLists(t *testing.T) {
	for _, doubtful := range []bool{false, true} {
		p := pageOf(0, 20)
		p.Marks, p.Doubtful = make([]wire.Mark, wire.MaxPageMarks+1), doubtful
		page := p.answer(&wire.Read{High: shard.Top(), Limit: hot.UsualPage})
		if page.Partial != doubtful || !page.Unmarked || len(page.Marks) > wire.FewMarks {
			t.Errorf("in doubt: %t, partial: %t, unmarked: %t", doubtful, page.Partial, page.Unmarked)
		}
	}
}
