package hostile

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// Six posts are over 2 s of their writer's upload, and one of their lookups is likely to begin with silent contacts.
func TestSilentContactsHoldUpNoBurstOfPosts(t *testing.T) {
	const limit = 3500 * time.Millisecond
	simulate(t, 60, func(w *world) {
		writers := w.addCrowd(12)
		for i := 0; i < len(w.members); i += 4 {
			w.corrupt(w.members[i:i+1], shun(transport.ErrSilent, always, overlay.LookupMethod.Code))
		}
		w.start()
		for i, writer := range writers {
			began := time.Now()
			var posts sync.WaitGroup
			for j := range 6 {
				posts.Go(func() {
					var draft api.Draft
					for k := range 12 {
						draft.Text += fmt.Sprintf("w%dx%dx%d ", i, j, k)
					}
					receipt := must(writer.Publish(w.ctx, draft))
					for must(writer.Receipt(w.ctx, receipt.ID)).State != api.Saved {
						time.Sleep(100 * time.Millisecond)
					}
				})
			}
			if posts.Wait(); time.Since(began) > limit {
				w.Errorf("six posts took %v", time.Since(began))
			}
		}
	})
}
