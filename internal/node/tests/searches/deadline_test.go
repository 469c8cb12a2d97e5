package searches_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/standing"
)

func TestASearchThatGetsNowhereLeavesRoomForLateTimers(t *testing.T) {
	InWorld(t, 30, 1000, func(t *testing.T, w *World) {
		post := w.Save(w.AnyUp(), api.Draft{Text: "lighthouse"})
		for _, p := range w.ReplicasOf(post, "lighthouse") {
			w.Kill(p)
		}
		start := time.Now()
		answer := Must(w.AnyUp().Search(w.Ctx, api.Request{Query: "lighthouse"}))
		if took := time.Since(start); !answer.Partial || took > 1300*time.Millisecond {
			t.Fatalf("partial %v after %v of virtual time", answer.Partial, took)
		}
	})
}

func TestSearchesEndSoonerInASplitNetwork(t *testing.T) {
	InWorld(t, 20, 1000, func(t *testing.T, w *World) {
		time.Sleep(standing.Term) // a bare majority is a side only once all have the same baseline
		for _, p := range w.Peers[11:] {
			w.Kill(p)
		}
		reader := w.Peers[0]
		w.Eventually("the reader finds the network split", func() bool { return reader.Client().Overlay.Standing().Level == standing.Split })
		for _, p := range w.Peers[1:] {
			w.Kill(p)
		}
		start := time.Now()
		answer := Must(reader.Search(w.Ctx, api.Request{Query: "lighthouse"}))
		if took := time.Since(start); !answer.Partial || took > 1200*time.Millisecond {
			t.Fatalf("partial %v after %v of virtual time", answer.Partial, took)
		}
	})
}
