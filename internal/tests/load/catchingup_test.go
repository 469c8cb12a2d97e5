package load_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// Readers ask for more than the range's holders can send, on a quarter of the usual upload. On Vital's share
// alone the sleeper takes 24 s.
func TestASleeperCatchesUpWhileReadersSwampItsFellows(t *testing.T) {
	Long(t)
	InEmptyWorld(t, func(*node.Config) {}, func(t *testing.T, w *World) {
		const posts, postsPerSecond, searchesPerSecond, limit = 900, 30, 60, 15 * time.Second
		w.Grow(20)
		time.Sleep(30 * time.Second)
		ranked := slices.SortedFunc(slices.Values(w.Peers), byPlaceFrom(shard.Word("rain").Shard))
		w.RestartWith(ranked[:9], 8*time.Second, func(cfg *node.Config) { cfg.UploadBitsPerSecond = 200_000 })
		w.Settle()
		words, clients := aimAtFirstRange(w, ranked)
		words, sleeper := words[:50], ranked[1]
		sleeper.Host.SetState(simnet.Frozen)
		var calls sync.WaitGroup
		for i := range posts {
			draft := api.Draft{Text: words[i%len(words)] + " " + MarksFor(i) + strings.Repeat("!?", 60)}
			calls.Go(func() { Must(clients[i%len(clients)].Publish(w.Ctx, draft)) })
			time.Sleep(time.Second / postsPerSecond)
		}
		calls.Wait()

		ctx, stop := context.WithCancel(w.Ctx)
		defer calls.Wait()
		defer stop()
		calls.Go(func() {
			for i := 0; async.Sleep(ctx, time.Second/searchesPerSecond); i++ {
				calls.Go(func() { _, _ = clients[i%len(clients)].Search(ctx, api.Request{Query: words[i%len(words)]}) })
			}
		})
		time.Sleep(3 * time.Second)
		sleeper.Host.SetState(simnet.Awake)
		woke := time.Now()
		for time.Sleep(time.Second); Must(sleeper.Status(w.Ctx)).Role != api.Storing; time.Sleep(time.Second) {
			if time.Since(woke) > limit {
				t.Fatalf("the sleeper has not caught up after %v", limit)
			}
		}
	})
}
