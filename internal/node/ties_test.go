package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
)

// expectTied checks that pages of several sizes give exactly these posts, in the order of their ids.
func (w *world) expectTied(query string, receipts []api.Receipt, limits ...int) {
	w.t.Helper()
	var want []string
	for _, r := range receipts {
		want = append(want, r.ID)
	}
	slices.SortFunc(want, func(a, b string) int { return must(posting.ParseID(b)).Compare(must(posting.ParseID(a))) })
	for _, limit := range limits {
		if got := w.findAll(w.anyUp(), query, limit); !slices.Equal(got, want) {
			w.t.Fatalf("pages of %d found %d posts, want %d in order", limit, len(got), len(want))
		}
	}
}

func tiedAt(at time.Time) func(int) api.Draft {
	return func(i int) api.Draft { return api.Draft{Text: "talk" + marksFor(i), Time: at} }
}

// marksFor spells a number in punctuation, which makes posts differ without giving them more terms.
func marksFor(i int) (marks string) {
	for ; i > 0; i /= 4 {
		marks += string(".,!?"[i%4])
	}
	return marks
}

func TestPostsOfOneTimeAreFoundAsQuicklyAsOthers(t *testing.T) {
	inWorld(t, 12, 10000, func(t *testing.T, w *world) {
		posts := w.publishAround(nil, 150, 10*time.Millisecond, tiedAt(time.Now().Add(-time.Hour)))
		time.Sleep(due)
		for _, p := range w.peers {
			if answer := must(p.Search(w.ctx, api.Request{Query: "talk"})); answer.Partial || len(answer.Results) != api.DefaultLimit || answer.TookMS > 400 {
				t.Errorf("%d results in %.0f ms, partial %t", len(answer.Results), answer.TookMS, answer.Partial)
			}
		}
		w.expectTied("talk", posts, 1, 20, 100)
	})
}

func TestPostsOfOneTimeAreFoundInLanes(t *testing.T) {
	inWorld(t, 12, 10000, func(t *testing.T, w *world) {
		// Whole seconds, as a bridge from another network gives.
		posts := w.publishAround(nil, 400, 10*time.Millisecond, func(i int) api.Draft { return tiedAt(time.Now().Truncate(time.Second))(i) })
		if !slices.ContainsFunc(posts, func(p api.Receipt) bool { return !slices.Equal(p.Shards[0].Replicas, posts[0].Shards[0].Replicas) }) {
			t.Error("the term has no lanes")
		}
		time.Sleep(due)
		w.expectTied("talk", posts, 20, 100)
	})
}
