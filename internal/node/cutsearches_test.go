package node_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

func TestACutOffPeerFlagsSearchesHoweverManyAreUnderWay(t *testing.T) {
	inWorld(t, 8, 1000, func(t *testing.T, w *world) {
		const searches, gap = 1000, 5 * time.Millisecond
		reader := w.phone()
		time.Sleep(due)
		offline(reader, true)
		var refused atomic.Int32
		var all sync.WaitGroup
		for _, word := range numbered("word", searches) {
			all.Go(func() {
				answer, err := reader.Search(w.ctx, api.Request{Query: word})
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
	inWorld(t, 8, 1000, func(t *testing.T, w *world) {
		reader := w.phone()
		w.save(reader, api.Draft{Text: "storm"})
		offline(reader, true)
		time.Sleep(due)
		var refused atomic.Int32
		var all sync.WaitGroup
		for range 1000 {
			all.Go(func() {
				if answer, err := reader.Search(w.ctx, api.Request{Query: "from:me"}); err != nil || !answer.Partial {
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
