package purges_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// The purge's cutoff keeps the post off its author's shard, so it cannot earn its delete an admission there.
func TestAPurgeEndsThoughAnAdmittedPostNeverReachedItsAuthorsShard(t *testing.T) {
	InWorld(t, 8, 1000, func(t *testing.T, w *World) {
		var deaf atomic.Bool
		w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			if write, ok := request.(wire.Request[wire.Write]); ok && deaf.Load() {
				post, err := posting.Parse(write.Body.Record)
				if err != nil || post.Kind == posting.Post && write.Body.Shard != shard.Word("storm").Shard {
					return nil, transport.ErrSilent
				}
			}
			return next()
		})
		phone := w.Phone()
		w.Save(phone, api.Draft{Text: "calm"})
		deaf.Store(true)
		if Must(phone.Publish(w.Ctx, api.Draft{Text: "storm"})).State != api.Pending {
			t.Fatal("the post is not pending")
		}
		Must(phone.DeletePosts(w.Ctx, api.Purge{All: true}))
		deaf.Store(false)
		time.Sleep(time.Minute)
		if pending := Must(phone.Pending(w.Ctx)); len(pending) > 0 {
			t.Fatalf("a minute later these are pending: %+v", pending)
		}
		w.Expect("storm")
	})
}
