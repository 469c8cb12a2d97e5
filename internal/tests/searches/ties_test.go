package searches_test

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestPostsOfOneTimeAreFoundAsQuicklyAsOthers(t *testing.T) {
	InWorld(t, 12, 10000, func(t *testing.T, w *World) {
		posts := w.PublishAround(nil, 150, 10*time.Millisecond, TiedAt(time.Now().Add(-time.Hour)))
		time.Sleep(Due)
		for _, p := range w.Peers {
			if answer := Must(p.Search(w.Ctx, api.Request{Query: "talk"})); answer.Partial || len(answer.Results) != api.DefaultLimit || answer.TookMS > 400 {
				t.Errorf("%d results in %.0f ms, partial %t", len(answer.Results), answer.TookMS, answer.Partial)
			}
		}
		w.ExpectTied("talk", posts, 1, 20, 100)
	})
}

func TestPostsOfOneTimeAreFoundInLanes(t *testing.T) {
	InWorld(t, 12, 10000, func(t *testing.T, w *World) {
		// Whole seconds, as a bridge from another network gives.
		posts := w.PublishAround(nil, 400, 10*time.Millisecond, func(i int) api.Draft { return TiedAt(time.Now().Truncate(time.Second))(i) })
		if !slices.ContainsFunc(posts, func(p api.Receipt) bool { return !slices.Equal(p.Shards[0].Replicas, posts[0].Shards[0].Replicas) }) {
			t.Error("the term has no lanes")
		}
		time.Sleep(Due)
		w.ExpectTied("talk", posts, 20, 100)
	})
}
