package node_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/standing"
)

func TestASearchThatGetsNowhereLeavesRoomForLateTimers(t *testing.T) {
	inWorld(t, 30, 1000, func(t *testing.T, w *world) {
		post := w.save(w.anyUp(), api.Draft{Text: "lighthouse"})
		for _, p := range w.replicasOf(post, "lighthouse") {
			w.kill(p)
		}
		start := time.Now()
		answer := must(w.anyUp().Search(w.ctx, api.Request{Query: "lighthouse"}))
		if took := time.Since(start); !answer.Partial || took > 1300*time.Millisecond {
			t.Fatalf("partial %v after %v of virtual time", answer.Partial, took)
		}
	})
}

func TestSearchesEndSoonerInASplitNetwork(t *testing.T) {
	inWorld(t, 20, 1000, func(t *testing.T, w *world) {
		for _, p := range w.peers[10:] {
			w.kill(p)
		}
		reader := w.peers[0]
		w.eventually("the reader finds the network split", func() bool { return reader.Client().Overlay.Standing().Level == standing.Split })
		for _, p := range w.peers[1:] {
			w.kill(p)
		}
		start := time.Now()
		answer := must(reader.Search(w.ctx, api.Request{Query: "lighthouse"}))
		if took := time.Since(start); !answer.Partial || took > 1200*time.Millisecond {
			t.Fatalf("partial %v after %v of virtual time", answer.Partial, took)
		}
	})
}
