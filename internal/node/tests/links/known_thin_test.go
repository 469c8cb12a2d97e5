package links_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/quorum"
)

// Answers are paced only by the budget.
func TestKnownBugAStoringPeersAnswersFloodItsThinLink(t *testing.T) {
	Long(t)
	InWorld(t, 5, 1000, func(t *testing.T, w *World) {
		w.Tune = func(cfg *node.Config) { cfg.UploadBitsPerSecond = defaultUpload }
		w.Grow(1)
		reader, home := w.Peers[0], w.Peers[5]
		w.PublishMany(20, 0, func(i int) api.Draft { return api.Draft{Text: fmt.Sprint("harbour ", i)} })
		home.Host.SetLink(simnet.Link{Delay: 20 * time.Millisecond, UpBitsPerSecond: 64_000})
		var searching sync.WaitGroup
		defer searching.Wait()
		ctx, stop := context.WithCancel(w.Ctx)
		defer stop()
		searching.Go(func() {
			for quorum.Sleep(ctx, 50*time.Millisecond) {
				searching.Go(func() { isWhole(w, reader, "harbour") })
			}
		})
		time.Sleep(10 * time.Second)
		before := home.Host.Drops().QueueFull
		time.Sleep(10 * time.Second)
		knownbug.Sometimes(t, func() error {
			if dropped := home.Host.Drops().QueueFull - before; dropped > 100 {
				return fmt.Errorf("its link still drops %d datagrams in 10 s", dropped)
			}
			return nil
		})
	})
}
