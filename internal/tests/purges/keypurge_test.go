package purges_test

import (
	"crypto/ed25519"
	"strings"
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

func TestAPurgeCountsNoRecordOfAList(t *testing.T) {
	for _, holder := range []string{"the peer", "an app"} {
		t.Run(holder, func(t *testing.T) {
			InWorld(t, 6, 10000, func(t *testing.T, w *World) {
				phone := w.Phone()
				w.Save(phone, api.Draft{Text: "tide"})
				own, other := api.Peer(phone), api.Peer(w.LaptopOf(phone))
				if holder == "an app" {
					own, other = App(phone), App(w.Peers[0])
					Must(own.Publish(w.Ctx, api.Draft{Text: "tide"}))
				}
				Must(own.SetFollowed(w.Ctx, "", strings.Repeat("ab", 32), true))
				Must(other.SetFollowed(w.Ctx, "", strings.Repeat("cd", 32), true))
				time.Sleep(Due)
				Must(own.SetFollowed(w.Ctx, "", strings.Repeat("ab", 32), false))
				Must(own.SetFollowed(w.Ctx, "", strings.Repeat("ef", 32), true))
				time.Sleep(Due)
				if receipt := w.Purge(own, api.Purge{All: true}); receipt.Deleted != 1 {
					t.Errorf("the purge says %+v", receipt)
				}
				time.Sleep(Due)
				if left := Must(other.Follows(w.Ctx, "")).Keys; len(left) > 0 {
					t.Errorf("it still follows %q", left)
				}
			})
		})
	}
}
