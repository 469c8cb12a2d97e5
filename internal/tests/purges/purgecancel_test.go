package purges_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// cancelOfflinePurge orders one on a peer that is offline, and cancels it once that is online.
func cancelOfflinePurge(w *World, p *Peer) {
	held := Must(p.DeletePosts(w.Ctx, api.Purge{All: true})).Question
	Offline(p, false)
	time.Sleep(8 * time.Second)
	Must(p.Cancel(w.Ctx, held))
}

// awaitFirstDelete orders a purge, and returns its id once it has deleted a post.
func awaitFirstDelete(w *World, p *Peer) string {
	go func() { _, _ = p.DeletePosts(w.Ctx, api.Purge{All: true}) }()
	for ; ; time.Sleep(time.Millisecond) {
		for _, write := range Must(p.Pending(w.Ctx)) {
			if write.Kind == api.PurgeWrite && write.Deleted > 0 {
				return write.ID
			}
		}
	}
}

func TestAPurgeThatIsCancelledHalfwayLeavesTheRestAndHoldsNothing(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		const posts = 40
		phone, laptop, pending := pendBesideALaptop(w, "ebb")
		for range posts {
			w.Save(laptop, api.Draft{Text: "tide"})
		}
		Must(laptop.Cancel(w.Ctx, awaitFirstDelete(w, laptop)))
		w.Drain(laptop)
		left := w.FindAll(w.Peers[0], "tide", api.MaxLimit)
		Offline(phone, false)
		w.Drain(phone)
		time.Sleep(2 * time.Minute)
		w.ExpectShown("ebb", pending)
		if later := w.FindAll(w.Peers[0], "tide", api.MaxLimit); len(left) < posts/2 || len(later) != len(left) {
			t.Errorf("of %d posts the cancel left %d, and later there are %d", posts, len(left), len(later))
		}
	})
}

func TestAPurgeWhoseCutoffIsOutIsNotCalledCancelled(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		w.Save(phone, api.Draft{Text: "tide"})
		Must(phone.DeletePosts(w.Ctx, api.Purge{All: true}))
		purge := Must(phone.Pending(w.Ctx))[0]
		if _, err := phone.Cancel(w.Ctx, purge.ID); purge.Cancellable || !errors.Is(err, api.ErrConflict) {
			t.Errorf("the cancel of %+v ends with %v", purge, err)
		}
		w.Drain(phone)
	})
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
				cancelOfflinePurge(w, phone)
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
		cancelOfflinePurge(w, phone)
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
