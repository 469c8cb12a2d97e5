package node_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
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
