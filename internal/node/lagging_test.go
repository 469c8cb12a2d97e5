package node_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
)

// A virtual machine's clocks stop with it. Here everyone else's move on instead.
func TestAReaderWhoseTimeLagsDeniesNoPost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var ahead atomic.Int64
		w := newWorld(t, 0, 1000)
		w.tune = func(cfg *node.Config) {
			cfg.Wall = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
		}
		w.grow(12)
		phone := w.phone()
		for range 30 {
			must(phone.Search(w.ctx, api.Request{Query: "calm"}))
		}
		offline(phone, true)
		ahead.Store(int64(time.Minute))
		time.Sleep(due)
		post := w.save(w.peers[1], api.Draft{Text: "harbour"})
		time.Sleep(due)
		offline(phone, false)
		w.eventually("the phone finds the post", func() bool {
			answer := must(phone.Search(w.ctx, api.Request{Query: "harbour"}))
			if len(answer.Results) == 0 && !answer.Partial {
				t.Fatalf("a whole answer lacks post %s", post.ID)
			}
			return len(answer.Results) == 1
		})
	})
}
