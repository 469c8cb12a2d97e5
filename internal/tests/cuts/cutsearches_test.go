package cuts_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestACutOffPeerFlagsSearchesHoweverManyAreUnderWay(t *testing.T) {
	InWorld(t, 8, 1000, func(t *testing.T, w *World) {
		const searches, gap = 1000, 5 * time.Millisecond
		reader := w.Phone()
		time.Sleep(Due)
		Offline(reader, true)
		var refused atomic.Int32
		var all sync.WaitGroup
		for _, word := range Numbered("word", searches) {
			all.Go(func() {
				answer, err := reader.Search(w.Ctx, api.Request{Query: word})
				if err != nil || !answer.Partial || len(answer.Shards) != 1 || answer.Shards[0].State != api.Missing {
					refused.Add(1)
				}
			})
			time.Sleep(gap)
		}
		all.Wait()
		if refused.Load() > 0 {
			t.Errorf("%d of %d searches got no answer that names the missing shard", refused.Load(), searches)
		}
	})
}

func TestACutOffPeerFlagsSearchesForOnesOwnPostsToo(t *testing.T) {
	InWorld(t, 8, 1000, func(t *testing.T, w *World) {
		reader := w.Phone()
		w.Save(reader, api.Draft{Text: "storm"})
		Offline(reader, true)
		time.Sleep(Due)
		var refused atomic.Int32
		var all sync.WaitGroup
		for range 1000 {
			all.Go(func() {
				if answer, err := reader.Search(w.Ctx, api.Request{Query: "from:me"}); err != nil || !answer.Partial {
					refused.Add(1)
				}
			})
		}
		all.Wait()
		if refused.Load() > 0 {
			t.Errorf("%d searches got no flagged answer", refused.Load())
		}
	})
}
