package purges_test

import (
	"crypto/ed25519"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAPurgeWithAKeySparesALaterBackdatedPost(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		_, secret, _ := ed25519.GenerateKey(nil) // it never fails
		laptop, phone := Must(api.WithSigner(w.Peers[1], secret)), Must(api.WithSigner(w.Peers[2], secret))
		Must(laptop.Publish(w.Ctx, api.Draft{Text: "tide of old"}))
		time.Sleep(Due)
		var purge sync.WaitGroup
		purge.Go(func() {
			if receipt := w.Purge(laptop, api.Purge{All: true}); receipt.Deleted != 1 {
				t.Errorf("the purge says %+v", receipt)
			}
		})
		time.Sleep(4 * time.Second)
		later := Must(phone.Publish(w.Ctx, api.Draft{Text: "tide anew", Time: time.Now().Add(-time.Hour)}))
		purge.Wait()
		time.Sleep(time.Minute)
		left := Must(w.Peers[0].Search(w.Ctx, api.Request{Query: "tide"})).Results
		if len(left) != 1 || left[0].ID != later.ID {
			t.Errorf("the purge has left %+v, and not just the later post, which was %s", left, later.State)
		}
	})
}
