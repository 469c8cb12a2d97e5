package purges_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A holder that lags lists a post as unsettled after the purge's first sweep has deleted it.
func TestAPurgeCountsOnceAPostThatAHolderIsSlowToClear(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		var post atomic.Pointer[[]byte]
		var listed atomic.Bool
		w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			if write, ok := request.(wire.Request[wire.Write]); ok && posting.KindOf(write.Body.Record) == posting.Post {
				post.Store(&write.Body.Record)
			}
			reply, err := next()
			if unsettled, ok := reply.(wire.Reply[wire.Unsettled]); ok {
				unsettled.Body.Deleting = [][]byte{*post.Load()}
				listed.Store(true)
				return unsettled, err
			}
			return reply, err
		})
		phone := w.Phone()
		w.Save(phone, api.Draft{Text: "tide"})
		time.Sleep(Due)
		if deleted := w.Purge(phone, api.Purge{All: true}).Deleted; deleted != 1 || !listed.Load() {
			t.Errorf("it counts %d posts; listed as unsettled: %t", deleted, listed.Load())
		}
	})
}
