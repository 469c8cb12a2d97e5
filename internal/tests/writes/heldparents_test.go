package writes_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func replyTo(parent api.Receipt) api.Draft {
	return api.Draft{Text: "late", Labels: []string{"reply:" + parent.ID}}
}

func expectThread(w *World, phone *Peer, thread ...api.Receipt) {
	w.T.Helper()
	w.Drain(phone)
	time.Sleep(Due)
	for i, reply := range thread[1:] {
		w.ExpectShown("reply:"+Must(phone.Receipt(w.Ctx, thread[i].ID)).ID, Must(phone.Receipt(w.Ctx, reply.ID)))
	}
}

// The clock was put right after the first post, so only that is held.
func TestRepliesWaitForAParentWithAWrongDate(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		w.RestartOffline(phone, -time.Hour)
		root := w.Pend(phone, api.Draft{Text: "ferry"})
		Offline(phone, false)
		held := w.ExpectHeld(phone, api.ByClock)[0]
		reply := w.Pend(phone, replyTo(root))
		second := w.Pend(phone, replyTo(reply))
		time.Sleep(time.Minute)
		Must(phone.Confirm(w.Ctx, held.ID))
		expectThread(w, phone, root, reply, second)
	})
}

func TestAReplyGoesOnOnceItsHeldParentIsCancelled(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		w.RestartOffline(phone, -time.Hour)
		root := w.Pend(phone, api.Draft{Text: "ferry"})
		Offline(phone, false)
		held := w.ExpectHeld(phone, api.ByClock)[0]
		reply := w.Pend(phone, replyTo(root))
		Must(phone.Cancel(w.Ctx, held.ID))
		expectThread(w, phone, root, reply)
	})
}

func TestAThreadThatAPurgeHoldsStaysTogetherInEitherOrder(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		for first := range 2 {
			phone := w.Phone()
			laptop := w.LaptopOf(phone)
			Offline(phone, true)
			root := w.Pend(phone, api.Draft{Text: "ferry"})
			reply := w.Pend(phone, replyTo(root))
			w.Purge(laptop, api.Purge{All: true})
			Offline(phone, false)
			held := w.ExpectHeld(phone, api.ByPurge, api.ByPurge)
			Must(phone.Confirm(w.Ctx, held[first].ID))
			time.Sleep(time.Minute)
			Must(phone.Confirm(w.Ctx, held[1-first].ID))
			expectThread(w, phone, root, reply)
		}
	})
}

func TestAReplyThatFollowsItsParentDoesNotEscapeAPurge(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		w.RestartOffline(phone, -time.Hour)
		root := w.Pend(phone, api.Draft{Text: "ferry"})
		Offline(phone, false)
		w.ExpectHeld(phone, api.ByClock)
		w.Pend(phone, replyTo(root))
		w.Purge(laptop, api.Purge{All: true})
		time.Sleep(time.Minute)
		for range 2 { // for its date, and perhaps for the purge
			_, _ = phone.Confirm(w.Ctx, root.ID)
			time.Sleep(time.Minute)
		}
		w.ExpectHeld(phone, api.ByPurge)
		w.ExpectShown("late")
	})
}
