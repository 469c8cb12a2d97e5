package relay

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/hot/vote"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

var (
	noon       = time.Date(2026, 1, 2, 12, 0, 0, 0, time.UTC)
	responders = []peerid.ID{{1}, {2}, {3}}
	alice      = posting.Signer{Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
)

// pageOf has n posts that lie 50 ms apart, from the given one downwards.
func pageOf(first, n int) *relayPage {
	page := &relayPage{Page: hot.Page{Responders: responders}}
	for i := range n {
		post, _ := alice.Post(noon.Add(-time.Duration(first+i)*50*time.Millisecond), "storm") // the text is valid
		page.Matches = append(page.Matches, post)
	}
	return page
}

func TestAPageOfLongPostsHasRoomForDeletesAndNoneForLongRetractions(t *testing.T) {
	var long []rune
	for char := range rune(450) {
		long = append(long, '一'+char)
	}
	page := &relayPage{}
	for _, short := range pageOf(0, hot.UsualPage).Matches {
		edit, _ := alice.Edit(short, noon, string(long)) // the text is valid
		page.Matches, page.Tombstones = append(page.Matches, edit), append(page.Tombstones, edit.Retraction())
	}
	page.Tombstones[1], _ = alice.Tombstone(page.Matches[0].ID)
	got := page.answer(&wire.Read{High: shard.Top(), Limit: hot.UsualPage}).Records
	if len(got) != hot.UsualPage+1 || !bytes.Equal(got[hot.UsualPage], page.Tombstones[1].Raw) {
		t.Errorf("it has %d records", len(got))
	}
}

func TestALaterPageIsSplicedFromSeveralTicksWhileThatProvesItself(t *testing.T) {
	pages, all := []*relayPage{pageOf(0, 22), pageOf(15, 20), pageOf(30, 15)}, pageOf(0, 45).Matches
	read := &wire.Read{Shard: shard.Word("storm").Shard, High: all[20].ID, Limit: hot.UsualPage}
	got := laterPage(pages, read, noon).answer(read).Records
	if !slices.EqualFunc(got, all[20:42], func(raw []byte, r *posting.Record) bool { return bytes.Equal(raw, r.Raw) }) {
		t.Errorf("it has %d posts, or other ones", len(got))
	}
	if laterPage(pages, read, all[39].ID.Time().Add(hot.NotYetDue+hot.SpareLag)) != nil {
		t.Error("it is served when a post in one of its gaps could be due")
	}
}

func TestAPageThatComesAgainLeavesRoomForTheOnesBefore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		usual := &topic{relayKey: relayKey{depth: hot.UsualDepth}, changed: make(chan struct{})}
		usual.offer(pageOf(22, 22).Page, noon)
		newest := pageOf(0, 22)
		for range hot.PagesKept {
			time.Sleep(oneWave)
			usual.offer(newest.Page, noon)
		}
		if laterPage(usual.kept(), &wire.Read{High: newest.Matches[20].ID, Limit: hot.UsualPage}, noon) == nil {
			t.Error("there is no second page")
		}
	})
}

func signedAt(cast time.Time) *relayPage {
	return &relayPage{Page: hot.Page{Ballot: wire.Ballot{Votes: make([]wire.Vote, 4)}, Cast: cast, AsOf: time.Now()}}
}

func TestASignedPageEndsWithAllTiesOfItsLastPost(t *testing.T) {
	page := signedAt(noon)
	for i := range hot.UsualDepth - 1 {
		post, _ := alice.Post(noon, fmt.Sprint("storm ", i)) // the text is valid
		page.Matches = append(page.Matches, post)
	}
	page.Matches = newestFirst(page.Matches, pageOf(1, 1).Matches)
	if sent := page.answer(&wire.Read{High: shard.Top(), Limit: hot.UsualPage}).Records; len(sent) != hot.UsualDepth-1 {
		t.Errorf("it has %d posts", len(sent))
	}
}

func TestAParentCannotReplaceAProvenPageByAWorseOne(t *testing.T) {
	signed, older, brisk, unproven := signedAt(noon), signedAt(noon.Add(-hot.Tick)), pageOf(0, 22), pageOf(200, 22)
	for name, c := range map[string]struct{ better, worse *relayPage }{
		"older votes":             {signed, older},
		"no votes":                {signed, unproven},
		"old posts":               {brisk, unproven},
		"votes from before posts": {brisk, signed},
		"votes for too few":       {pageOf(90, 22), signed},
	} {
		if !c.better.betters(c.worse, noon) || c.worse.betters(c.better, noon) {
			t.Errorf("a page with %s is served", name)
		}
	}
}

func TestARelayThatWakesKeepsBackNewPostsThatAreOverATickOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		brisk, signed := pageOf(0, hot.UsualPage), pageOf(0, 1)
		brisk.fetched, signed.fetched = time.Now(), time.Now()
		signed.AsOf, signed.Ballot.Votes = time.Now(), make([]wire.Vote, vote.Most)
		for ticks, want := range [][2]bool{{false, false}, {false, false}, {true, false}, {true, true}} {
			if got := [2]bool{brisk.isLeftOver(), signed.isLeftOver()}; got != want {
				t.Errorf("after %d ticks, a page of new posts and one with votes are left over: %v", ticks, got)
			}
			time.Sleep(hot.Tick)
		}
	})
}
