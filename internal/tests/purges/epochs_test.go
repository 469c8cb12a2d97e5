package purges_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// The first to import has not heard of the purge.
func TestADraftThatIsDatedBeforeAPurgeIsOnePostOnEveryDevice(t *testing.T) {
	for name, as := range map[string]func(*Peer) api.Peer{"a local identity": ownIdentity, "an app": App} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, 6, 100, func(t *testing.T, w *World) {
				phone := w.Phone()
				laptop := w.LaptopOf(phone)
				draft := api.Draft{Text: "tide", Time: time.Unix(1000, 0)}
				w.Purge(as(laptop), api.Purge{All: true})
				first := Must(as(phone).Publish(w.Ctx, draft))
				again := phone
				if as(phone) == api.Peer(phone) { // each peer salts an app's posts in its own way
					again = laptop
				}
				if second := Must(as(again).Publish(w.Ctx, draft)); first.State != api.Saved || second.ID != first.ID {
					t.Fatalf("first %+v, and then %+v", first, second)
				}
				time.Sleep(time.Minute)
				w.ExpectShown("tide", first)

				w.Purge(as(laptop), api.Purge{All: true})
				for _, device := range []*Peer{phone, again} {
					if state := Must(as(device).Publish(w.Ctx, draft)).State; state != api.Deleted {
						t.Errorf("after its own purge the draft is %s", state)
					}
				}
				time.Sleep(Due)
				w.ExpectShown("tide")
			})
		})
	}
}

func TestAPurgeThatIsInterruptedAfterItsCutoffSparesALaterImport(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		w.Save(phone, api.Draft{Text: "tide"})
		Must(phone.DeletePosts(w.Ctx, api.Purge{All: true}))
		w.Kill(phone)
		time.Sleep(time.Minute)
		imported := w.Save(laptop, api.Draft{Text: "tide", Time: time.Unix(1000, 0)})
		w.Start(phone)
		w.Drain(phone)
		time.Sleep(Due)
		w.ExpectShown("tide", imported)
	})
}
