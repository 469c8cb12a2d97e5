package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

// cancelPurgeAfterItsCutoff cancels one while it waits for other devices' posts, before it has come to those in its own outbox.
func (w *world) cancelPurgeAfterItsCutoff(p *peer) {
	must(p.DeletePosts(w.ctx, api.Purge{All: true}))
	offline(p, false)
	time.Sleep(8 * time.Second)
	pending := must(p.Pending(w.ctx))
	must(p.Cancel(w.ctx, pending[slices.IndexFunc(pending, func(w api.PendingWrite) bool { return w.Kind == api.PurgeWrite })].ID))
}

// pendBesideALaptop leaves a phone offline with a post pending. The laptop has the same identity.
func (w *world) pendBesideALaptop(text string) (phone, laptop *peer, post api.Receipt) {
	phone = w.phone()
	laptop = w.laptopOf(phone)
	offline(phone, true)
	return phone, laptop, w.pend(phone, api.Draft{Text: text})
}

func TestACancelledPurgeDropsNoPendingPostOfItsOwnPeer(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			inWorld(t, 6, 100, func(_ *testing.T, w *world) {
				phone, _, post := w.pendBesideALaptop("tide")
				w.cancelPurgeAfterItsCutoff(phone)
				if restarts {
					w.restart(phone)
				}
				w.drain(phone)
				time.Sleep(due)
				w.expectShown("tide", post)
			})
		})
	}
}

func TestACancelledPurgeLiftsNoOtherDevicesPurge(t *testing.T) {
	inWorld(t, 6, 100, func(_ *testing.T, w *world) {
		phone, laptop, _ := w.pendBesideALaptop("tide")
		w.purge(laptop, api.Purge{All: true})
		later := w.pend(phone, api.Draft{Text: "tide"})
		w.cancelPurgeAfterItsCutoff(phone)
		w.drain(phone)
		time.Sleep(due)
		w.expectShown("tide", later)
	})
}

func TestAPostWhoseDeleteWasCancelledStillObeysAnEarlierPurge(t *testing.T) {
	inWorld(t, 6, 10, func(_ *testing.T, w *world) {
		phone, laptop, post := w.pendBesideALaptop("regret")
		w.purge(laptop, api.Purge{All: true})
		must(phone.Delete(w.ctx, post.ID, ""))
		must(phone.Cancel(w.ctx, must(phone.Pending(w.ctx))[0].ID))
		offline(phone, false)
		w.drain(phone)
		time.Sleep(due)
		w.expectShown("regret")
	})
}

func TestAPollDoesNotRestartACancelledPurge(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		phone := w.phone()
		post := w.save(phone, api.Draft{Text: "tide", Time: time.Unix(1000, 0)})
		request := api.Purge{All: true, Until: time.Unix(2000, 0)}
		offline(phone, true)
		must(phone.DeletePosts(w.ctx, request))
		must(phone.Cancel(w.ctx, must(phone.Pending(w.ctx))[0].ID))
		offline(phone, false)
		for range 2 {
			if _, err := phone.DeletePosts(w.ctx, request); !errors.Is(err, api.ErrConflict) {
				t.Errorf("a poll after the cancel: %v", err)
			}
			w.restart(phone)
			time.Sleep(due)
		}
		w.expectShown("tide", post)

		request.Until = request.Until.Add(time.Microsecond)
		w.purge(phone, request)
		w.expectShown("tide")
	})
}
