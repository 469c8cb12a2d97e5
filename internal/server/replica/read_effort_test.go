package replica

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// foldsLong is one character that folds to eighteen.
const foldsLong = "\ufdfa"

// postsOf returns a store with n posts of a text and, older than those, one of another. It also returns that one.
func postsOf(t testing.TB, n int, text, oldest string) (store.Store, *posting.Record) {
	entries := []shard.Entry{{Shard: storm, Record: must(alice.Post(noon.Add(-time.Hour), oldest))}}
	for i := range n {
		entries = append(entries, shard.Entry{Shard: storm, Record: must(alice.Post(noon.Add(-time.Duration(i)*time.Millisecond), text))})
	}
	return storeOf(t, entries), entries[0].Record
}

func queryRead(query string) wire.Read {
	return wire.Read{Shard: storm, Filter: shard.Filter{Mode: shard.Query, Text: query}, High: shard.Top(), Limit: 20}
}

func TestDearPostsShortenAPageAndHideNothing(t *testing.T) {
	long.Test(t)
	const posts, mostOnAPage = 150, 60
	longPhrase := strings.Repeat("a ", 200) + "b"
	for name, c := range map[string]struct{ post, phrase string }{
		"that fold to much":           {"storm alert " + strings.Repeat(foldsLong, 480), "alert storm"},
		"that nearly hold the phrase": {"storm b " + strings.Repeat("a ", 240), longPhrase},
	} {
		t.Run(name, func(t *testing.T) {
			// A scan gives up after readerPatience, which a slow machine must not use up.
			synctest.Test(t, func(t *testing.T) {
				st, match := postsOf(t, posts, c.post, "storm "+c.phrase)
				var found []string
				scanned := 0
				for read, more := queryRead(`storm "`+c.phrase+`"`), true; more; {
					page := pageOf(t, st, read)
					if scanned += int(page.Scanned); page.Scanned > mostOnAPage {
						t.Fatalf("one page has matched %d posts", page.Scanned)
					}
					for _, raw := range page.Records {
						found = append(found, string(raw))
					}
					read.High, more = page.Floor.Previous()
				}
				if scanned != posts+1 || !slices.Equal(found, []string{string(match.Raw)}) {
					t.Errorf("the pages have passed %d posts and found %d", scanned, len(found))
				}
			})
		})
	}
}

func TestAFullShardOfOrdinaryPostsTakesOnePage(t *testing.T) {
	st, _ := postsOf(t, shard.SmallCapacity-1,
		"Storm alert: the ferry is cancelled, and the bridge is closed until noon today, so stay at home", "alert storm")
	if page := pageOf(t, st, queryRead(`"alert storm"`)); page.Scanned != shard.SmallCapacity || len(page.Records) != 1 {
		t.Errorf("the page has passed %d posts and found %d", page.Scanned, len(page.Records))
	}
}

func TestDearNamesShortenAPageOfPeopleAndLeaveItFull(t *testing.T) {
	entries := make([]shard.Entry, 1000)
	for i := range entries {
		seed := sha256.Sum256(fmt.Append(nil, i))
		profile := must(posting.Signer{Secret: ed25519.NewKeyFromSeed(seed[:])}.Profile(1, fmt.Sprint("ada", i), strings.Repeat(foldsLong, 64), ""))
		entries[i] = shard.Entry{Shard: shard.Prefix("ad").Shard, Record: profile}
	}
	read := wire.Read{Shard: shard.Prefix("ad").Shard, Filter: shard.Filter{Mode: shard.Resembling, Text: "ad"}, High: shard.Top(), Limit: 22}
	if page := pageOf(t, storeOf(t, entries), read); page.Scanned > 600 || page.Floor == read.Low || len(page.Records) != 22 {
		t.Errorf("the page has ranked %d profiles and lists %d", page.Scanned, len(page.Records))
	}
}

func TestAScanStopsWhenItsCallerHasGone(t *testing.T) {
	st, _ := postsOf(t, 100, "storm alert", "alert storm")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	read := queryRead(`"alert storm"`)
	page, err := newScanner(st).page(ctx, &read, must(read.Filter.Compile()), time.Now)
	if !errors.Is(err, context.Canceled) || page.Scanned > 1 {
		t.Errorf("it has passed %d posts: %v", page.Scanned, err)
	}
}

func TestOnlyDearReadsWaitForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		st, _ := postsOf(t, 10, "storm alert "+strings.Repeat(foldsLong, 480), "alert storm")
		s := newScanner(st)
		s.turn <- struct{}{}
		for query, want := range map[string]error{"storm ferry": nil, `"alert storm"`: transport.ErrBusy} {
			read := queryRead(query)
			if _, err := s.page(t.Context(), &read, must(read.Filter.Compile()), time.Now); !errors.Is(err, want) {
				t.Errorf("%s: %v", query, err)
			}
		}
	})
}
