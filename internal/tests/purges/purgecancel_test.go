package purges_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// cancelPurgeAfterItsCutoff cancels one while it waits for other devices' posts, before it has come to those in its own outbox.
func cancelPurgeAfterItsCutoff(w *World, p *Peer) {
	Must(p.DeletePosts(w.Ctx, api.Purge{All: true}))
	Offline(p, false)
	time.Sleep(8 * time.Second)
	pending := Must(p.Pending(w.Ctx))
	Must(p.Cancel(w.Ctx, pending[slices.IndexFunc(pending, func(w api.PendingWrite) bool { return w.Kind == api.PurgeWrite })].ID))
}

// pendBesideALaptop leaves a phone offline with a post pending. The laptop has the same identity.
func pendBesideALaptop(w *World, text string) (phone, laptop *Peer, post api.Receipt) {
	phone = w.Phone()
	laptop = w.LaptopOf(phone)
	Offline(phone, true)
	return phone, laptop, w.Pend(phone, api.Draft{Text: text})
}

func TestACancelledPurgeDropsNoPendingPostOfItsOwnPeer(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			InWorld(t, 6, 100, func(_ *testing.T, w *World) {
				phone, _, post := pendBesideALaptop(w, "tide")
				cancelPurgeAfterItsCutoff(w, phone)
				if restarts {
					w.Restart(phone)
				}
				w.Drain(phone)
				time.Sleep(Due)
				w.ExpectShown("tide", post)
			})
		})
	}
}

func TestACancelledPurgeLiftsNoOtherDevicesPurge(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		phone, laptop, _ := pendBesideALaptop(w, "tide")
		w.Purge(laptop, api.Purge{All: true})
		later := w.Pend(phone, api.Draft{Text: "tide"})
		cancelPurgeAfterItsCutoff(w, phone)
		w.ExpectHeld(phone, api.ByPurge, api.ByPurge)
		Must(phone.Confirm(w.Ctx, later.ID))
		w.ExpectHeld(phone, api.ByPurge)
		time.Sleep(Due)
		w.ExpectShown("tide", later)
	})
}

func TestAPostWhoseDeleteWasCancelledStillObeysAnEarlierPurge(t *testing.T) {
	InWorld(t, 6, 10, func(_ *testing.T, w *World) {
		phone, laptop, post := pendBesideALaptop(w, "regret")
		w.Purge(laptop, api.Purge{All: true})
		Must(phone.Delete(w.Ctx, post.ID, ""))
		Must(phone.Cancel(w.Ctx, Must(phone.Pending(w.Ctx))[0].ID))
		Offline(phone, false)
		w.ExpectHeld(phone, api.ByPurge)
		time.Sleep(Due)
		w.ExpectShown("regret")
	})
}

func TestAPollDoesNotRestartACancelledPurge(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		post := w.Save(phone, api.Draft{Text: "tide", Time: time.Unix(1000, 0)})
		request := api.Purge{All: true, Until: time.Unix(2000, 0)}
		Offline(phone, true)
		Must(phone.DeletePosts(w.Ctx, request))
		Must(phone.Cancel(w.Ctx, Must(phone.Pending(w.Ctx))[0].ID))
		Offline(phone, false)
		for range 2 {
			if _, err := phone.DeletePosts(w.Ctx, request); !errors.Is(err, api.ErrConflict) {
				t.Errorf("a poll after the cancel: %v", err)
			}
			w.Restart(phone)
			time.Sleep(Due)
		}
		w.ExpectShown("tide", post)

		request.Until = request.Until.Add(time.Microsecond)
		w.Purge(phone, request)
		w.ExpectShown("tide")
	})
}
