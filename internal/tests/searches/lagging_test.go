package searches_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// A virtual machine's clocks stop with it. Here everyone else's move on instead.
func TestAReaderWhoseTimeLagsDeniesNoPost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var ahead atomic.Int64
		w := NewWorld(t, 0, 1000)
		w.Tune = func(cfg *node.Config) {
			cfg.Wall = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
		}
		w.Grow(12)
		phone := w.Phone()
		for range 30 {
			Must(phone.Search(w.Ctx, api.Request{Query: "calm"}))
		}
		Offline(phone, true)
		ahead.Store(int64(time.Minute))
		time.Sleep(Due)
		post := w.Save(w.Peers[1], api.Draft{Text: "harbour"})
		time.Sleep(Due)
		Offline(phone, false)
		w.Eventually("the phone finds the post", func() bool {
			answer := Must(phone.Search(w.Ctx, api.Request{Query: "harbour"}))
			if len(answer.Results) == 0 && !answer.Partial {
				t.Fatalf("a whole answer lacks post %s", post.ID)
			}
			return len(answer.Results) == 1
		})
	})
}
