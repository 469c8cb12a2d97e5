package search

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
)

func signedPosts(n int) (posts []*posting.Record) {
	for i := range n {
		posts = append(posts, must(alice.Post(noon.Add(-time.Duration(i/3)*time.Second), fmt.Sprint("storm ", i))))
	}
	slices.SortFunc(posts, func(a, b *posting.Record) int { return b.ID.Compare(a.ID) })
	return posts
}

// unreliable now and then gets nowhere, or is in doubt, and has then lost some of its posts.
func unreliable(posts []*posting.Record, seed uint64, oneIn int) finder {
	rng := rand.New(rand.NewPCG(seed, 1))
	var mu sync.Mutex
	return func(ctx context.Context, q quest) finding {
		mu.Lock()
		defer mu.Unlock()
		if rng.IntN(oneIn) > 0 {
			return listed(posts, 0, 1+rng.IntN(200))(ctx, q)
		}
		f := listed(without(posts, func(*posting.Record) bool { return rng.IntN(2) == 0 }), 0, len(posts))(ctx, q)
		if f.doubtful = true; rng.IntN(2) == 0 {
			return finding{floor: q.low, results: f.results}
		}
		return f
	}
}

func TestFollowingCursorsGivesEachPostOnceWhicheverPagesAreFlagged(t *testing.T) {
	posts := signedPosts(120)
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 2))
		lists := make([][]*posting.Record, 1+rng.IntN(4))
		for _, post := range posts {
			i := rng.IntN(len(lists))
			lists[i] = append(lists[i], post)
		}
		var parts []finder
		for i, list := range lists {
			parts = append(parts, unreliable(list, seed<<8+uint64(i), 2*len(lists)))
		}
		find := union(parts, whole)
		var shown []*posting.Record
		for encoded := new(""); encoded != nil; {
			at, limit := must(parseWalk(*encoded, "storm")), 1+rng.IntN(30)
			f := at.find(t.Context(), find, limit)
			results, next := at.page(f, limit)
			if len(results) > limit || !f.partial() && next != nil && len(results) < limit {
				t.Fatalf("seed %d: %d results for a limit of %d", seed, len(results), limit)
			}
			if shown, encoded = append(shown, results...), nil; next != nil {
				encoded = next.encode("storm")
			}
		}
		if slices.SortFunc(shown, func(a, b *posting.Record) int { return b.ID.Compare(a.ID) }); !slices.Equal(shown, posts) {
			t.Fatalf("seed %d: the pages held %d posts, not each of %d once", seed, len(shown), len(posts))
		}
	}
}

func TestAWalkInDoubtGoesOnAsFarAsItsCursorHasRoom(t *testing.T) {
	posts, at := signedPosts(maxAhead+50), must(parseWalk("", "storm"))
	var shown []*posting.Record
	read := func(doubtful bool) (next *walk) {
		f := at.find(t.Context(), listed(posts, 0, len(posts)+1), api.MaxLimit)
		f.doubtful = doubtful
		results, next := at.page(f, api.MaxLimit)
		shown = append(shown, results...)
		return next
	}
	for range maxAhead/api.MaxLimit - 1 {
		at = must(parseWalk(*read(true).encode("storm"), "storm"))
	}
	if !slices.Equal(shown, posts[:maxAhead-api.MaxLimit]) {
		t.Errorf("in doubt it gave %d posts", len(shown))
	}
	encoded := *at.encode("storm")
	for _, damaged := range []string{encoded[:len(encoded)-12], encoded + "AAAAAAAAAAAA", encoded[:51]} {
		if _, err := parseWalk(damaged, "storm"); !errors.Is(err, api.ErrInvalid) {
			t.Errorf("a damaged cursor: %v", err)
		}
	}
	before, given := at, len(shown)
	at = *read(false)
	if next := read(false); next != nil || at.gapped || !slices.Equal(shown, posts) {
		t.Errorf("after the doubt it had given %d posts", len(shown))
	}

	shown, at = shown[:given], before
	at = must(parseWalk(*read(true).encode("storm"), "storm"))
	if at.high.Compare(posts[maxAhead-1].ID) >= 0 {
		t.Error("a full cursor reads from the top again, where new posts can fill every page")
	}
	if at = must(parseWalk(*read(true).encode("storm"), "storm")); !at.gapped || !slices.Equal(shown, posts) {
		t.Errorf("in a longer doubt it had given %d posts, and is gapped: %t", len(shown), at.gapped)
	}
}

func TestAFlaggedFirstPageLeavesTheTopToTheNext(t *testing.T) {
	posts := signedPosts(3)
	_, next := must(parseWalk("", "storm")).page(finding{results: posts[2:]}, 20)
	at := must(parseWalk(*next.encode("storm"), "storm"))
	if results, _ := at.page(at.find(t.Context(), listed(posts, 0, 4), 20), 20); !slices.Equal(results, posts[:2]) {
		t.Errorf("the next page has %d posts", len(results))
	}
}

func TestAWalkInDoubtReachesTheEndThoughNoReadGetsFar(t *testing.T) {
	const depth = 150
	posts := signedPosts(700)
	for _, oneIn := range []int{1, 2*depth + 10} {
		misses := func(r *posting.Record) bool { return slices.Index(posts, r)%oneIn > 0 }
		find := func(ctx context.Context, q quest) finding {
			q.want = len(posts)
			f := listed(posts, 0, depth)(ctx, q)
			f.results, f.doubtful = without(f.results, misses), true
			return f
		}
		var shown []*posting.Record
		cursor := ""
		for range len(posts) / api.MaxLimit {
			at := must(parseWalk(cursor, "storm"))
			results, next := at.page(at.find(t.Context(), find, api.MaxLimit), api.MaxLimit)
			shown, cursor = append(shown, results...), *next.encode("storm")
		}
		if want := without(posts, misses); !slices.Equal(shown, want) {
			t.Errorf("the pages held %d of %d matches", len(shown), len(want))
		}
	}
}

// Two reads at once would each get half as far, and no further than the pages before.
func TestAWalkGetsOnThoughOneReadTakesAllOfTheUploadAndTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		posts := signedPosts(100)
		var reading atomic.Int32
		find := func(ctx context.Context, q quest) finding {
			if reading.Add(1) > 1 {
				t.Error("two reads share the upload")
			}
			defer reading.Add(-1)
			<-ctx.Done()
			return finding{results: listed(posts, 0, api.DefaultLimit)(ctx, q).results}
		}
		var shown []*posting.Record
		for cursor, last := "", "none"; cursor != last; {
			ctx, cancel := context.WithTimeout(t.Context(), Deadline)
			at := must(parseWalk(cursor, "storm"))
			results, next := at.page(at.find(ctx, find, api.DefaultLimit), api.DefaultLimit)
			cancel()
			shown, cursor, last = append(shown, results...), *next.encode("storm"), cursor
		}
		if !slices.Equal(shown, posts) {
			t.Errorf("the pages held %d of %d posts", len(shown), len(posts))
		}
	})
}

// An edit names the end of its ID freely.
func TestAGivenPostDoesNotStandForAnotherWhoseIDEndsAlike(t *testing.T) {
	posts := signedPosts(3)
	twin := &posting.Record{Kind: posting.Post, ID: posts[2].ID}
	copy(twin.ID[:20], new(posting.FirstAt(posting.OrderAt(noon.Add(time.Second))))[:])
	_, next := must(parseWalk("", "storm")).page(finding{results: []*posting.Record{twin}}, 20)
	at, all := must(parseWalk(*next.encode("storm"), "storm")), append([]*posting.Record{twin}, posts...)
	if results, _ := at.page(at.find(t.Context(), listed(all, 0, 5), 20), 20); !slices.Equal(results, posts) {
		t.Errorf("the next page has %d of %d posts", len(results), len(posts))
	}
}
