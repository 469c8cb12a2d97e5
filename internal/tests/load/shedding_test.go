package load_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

func TestAPeerShedsTheSearchesThatItCannotAnswer(t *testing.T) {
	Long(t)
	synctest.Test(t, func(t *testing.T) {
		const words, seconds = 100, 20
		w := NewWorld(t, 8, 1000)
		for i := range words {
			Must(w.Peers[0].Publish(w.Ctx, api.Draft{Text: fmt.Sprint("word", i)}))
		}
		w.Tune = func(cfg *node.Config) { cfg.ClientOnly, cfg.UploadBitsPerSecond = true, 800_000 }
		gateway := w.Add()
		time.Sleep(20 * time.Second)

		offer := func(rate int) (whole, refused int) {
			var searches sync.WaitGroup
			var wholes, refusals atomic.Int32
			for i := range rate * seconds {
				time.Sleep(time.Second / time.Duration(rate))
				searches.Go(func() {
					began := time.Now()
					answer, err := gateway.Search(w.Ctx, api.Request{Query: fmt.Sprint("word", i%words)})
					switch {
					case err != nil:
						t.Error(err)
					case answer.Partial && time.Since(began) == 0:
						refusals.Add(1)
					case !answer.Partial && len(answer.Results) == 1:
						wholes.Add(1)
					case !answer.Partial:
						t.Errorf("a whole answer has %d posts", len(answer.Results))
					}
				})
			}
			searches.Wait()
			t.Logf("%d a second: %d whole, %d refused", rate, wholes.Load()/seconds, refusals.Load()/seconds)
			return int(wholes.Load()) / seconds, int(refusals.Load())
		}
		best := 0
		for _, rate := range []int{25, 50, 100, 200} {
			whole, _ := offer(rate)
			best = max(best, whole)
		}
		for _, load := range []int{3, 10} {
			if whole, refused := offer(load * best); whole < best*8/10 || refused == 0 {
				t.Errorf("at %d times its best of %d a second: %d whole a second, and %d refused", load, best, whole, refused)
			}
		}
		if _, refused := offer(best / 4); refused > 0 {
			t.Errorf("%d were refused after the load had ended", refused)
		}
	})
}

func TestABusyPeerAnswersASearchThatNeedsNoShard(t *testing.T) {
	InWorld(t, 8, 1000, func(t *testing.T, w *World) {
		w.Tune = func(cfg *node.Config) { cfg.ClientOnly, cfg.UploadBitsPerSecond = true, 800_000 }
		peer := w.Add()
		w.Save(peer, api.Draft{Text: "ferry"})
		time.Sleep(Due)
		ofNobody := api.Request{Query: "from:following"}
		Must(peer.Search(w.Ctx, ofNobody)) // which leaves it a copy of the empty list
		var searches sync.WaitGroup
		defer searches.Wait()
		for i := range 1000 {
			searches.Go(func() { Must(peer.Search(w.Ctx, api.Request{Query: fmt.Sprint("word", i)})) })
		}
		synctest.Wait()
		if answer, err := peer.Search(w.Ctx, ofNobody); err != nil || len(answer.Results) > 0 {
			t.Errorf("it has %d posts: %v", len(answer.Results), err)
		}
	})
}
