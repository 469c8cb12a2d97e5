package search

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// listed answers quests exactly from some posts, newest first, unless it meets the limit of its depth.
func listed(posts []*posting.Record, takes time.Duration, depth int) finder {
	return func(_ context.Context, q quest) finding {
		time.Sleep(takes)
		f := finding{floor: q.low, progressed: true, finished: true}
		for _, post := range from(posts, q.low) {
			if post.ID.Compare(q.high) > 0 {
				continue
			}
			if f.results = append(f.results, post); len(f.results) == min(q.want, depth) {
				f.floor, f.finished = post.ID, len(f.results) == q.want
				break
			}
		}
		return f
	}
}

func numberedPosts(n int) (posts []*posting.Record) {
	for i := range n {
		posts = append(posts, &posting.Record{ID: posting.FirstAt(uint64(n - i))})
	}
	return posts
}

func TestPagesOfAUnionGiveEachResultOnceAndInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rng, posts := rand.New(rand.NewPCG(1, 1)), numberedPosts(150)
		for round := range 60 {
			lists, shallow := make([][]*posting.Record, 2+rng.IntN(1<<rng.IntN(8))), round%3 == 0
			for _, post := range posts {
				// Some lists are far longer than others, and some posts are on two.
				a, b := rng.IntN(1+rng.IntN(len(lists))), rng.IntN(8*len(lists))
				if lists[a] = append(lists[a], post); b < len(lists) && b != a {
					lists[b] = append(lists[b], post)
				}
			}
			var parts []finder
			for _, list := range lists {
				parts = append(parts, listed(list, time.Duration(rng.IntN(200))*time.Millisecond, 3+len(posts)*btoi(!shallow)))
			}
			find := union(parts, func(want int) int { return likelyShare(want, len(parts)) })
			var shown []*posting.Record
			for next := new(shard.Top()); next != nil; {
				q := quest{high: *next, want: 1 + rng.IntN(40)}
				f := find(t.Context(), q)
				var results []*posting.Record
				if results, next = f.page(q); f.partial() != (len(results) < q.want && next != nil) || f.partial() && !shallow {
					t.Fatalf("round %d: %d of %d results, partial %t", round, len(results), q.want, f.partial())
				}
				shown = append(shown, results...)
			}
			if !slices.Equal(shown, posts) {
				t.Fatalf("round %d: the pages held %v", round, idsOf(shown))
			}
		}
	})
}

func TestAPartThatIsStuckHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		posts := numberedPosts(30)
		parts := append(slices.Repeat([]finder{listed(nil, time.Millisecond, 1)}, 20), listed(posts, time.Millisecond, len(posts)), func(ctx context.Context, q quest) finding {
			<-ctx.Done()
			return finding{floor: q.low, shards: []api.ShardAnswer{{Term: "stuck", State: api.Missing}}}
		})
		ctx, cancel := context.WithTimeout(t.Context(), Deadline)
		defer cancel()
		q := quest{high: shard.Top(), want: api.DefaultLimit}
		f := union(parts, func(int) int { return 1 })(ctx, q)
		if results, next := (walk{high: q.high}).page(f, q.want); !f.partial() || !slices.Equal(results, posts[:q.want]) || next == nil {
			t.Errorf("%d results, partial %t", len(results), f.partial())
		}
	})
}

func TestNoShardIsCoveredUnlessOneIsShownToHaveResponded(t *testing.T) {
	spelling := finding{shards: []api.ShardAnswer{{Term: "word", State: api.Missing}, {Term: "fire", State: api.Missing}}}
	alias := finding{progressed: true, shards: []api.ShardAnswer{{Term: "alias", State: api.Missing, Covered: true}, {Term: "fire", State: api.Responded}}}
	covered := func(a api.ShardAnswer) bool { return a.Covered }
	if got := unite([]finding{spelling, alias}, quest{}).shards; len(got) != 3 || slices.ContainsFunc(got, covered) {
		t.Errorf("with every shard missing: %+v", got)
	}
	if got := unite([]finding{alias}, quest{}).shards; !slices.ContainsFunc(got, covered) {
		t.Errorf("beside one that responded: %+v", got)
	}
}

func TestAUnionsWaitingPartsTakeNoGoroutines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		parts := slices.Repeat([]finder{listed(nil, time.Second, 1)}, 5000)
		before := runtime.NumGoroutine()
		go union(parts, whole)(t.Context(), quest{high: shard.Top(), want: api.DefaultLimit})
		time.Sleep(30 * time.Second)
		if n := runtime.NumGoroutine() - before; n > len(parts)/10 {
			t.Errorf("%d parts have %d goroutines", len(parts), n)
		}
		time.Sleep(time.Hour)
	})
}
