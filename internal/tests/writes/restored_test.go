package writes_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestACopyCallsNoWriteCancelledThatItsOriginalMayHaveMade(t *testing.T) {
	withProfile(t, func(w *World, phone, _ *Peer, _ string) {
		Offline(phone, true)
		post := w.Pend(phone, api.Draft{Text: "regret"})
		Must(phone.RemoveProfile(w.Ctx, ""))
		restore := w.BackUp(phone)
		Offline(phone, false)
		w.Drain(phone)
		Offline(phone, true)
		restore()
		removal := w.ExpectHeld(phone, api.ByCopy, api.ByCopy)[1]
		if _, err := phone.Cancel(w.Ctx, removal.ID); !errors.Is(err, api.ErrUnavailable) {
			w.T.Errorf("the removal's cancel: %v", err)
		}
		if state := Must(phone.Cancel(w.Ctx, post.ID)); state != api.Pending {
			w.T.Errorf("the post's cancel says %s", state)
		}
		Offline(phone, false)
		w.Drain(phone)
		time.Sleep(Due)
		w.ExpectShown("regret")
	})
}

func TestACopyCancelsWhatTheNetworkLacks(t *testing.T) {
	withProfile(t, func(w *World, phone, _ *Peer, key string) {
		post := w.Save(phone, api.Draft{Text: "tide"})
		Offline(phone, true)
		w.Pend(phone, api.Draft{Text: "tide"})
		Must(phone.Delete(w.Ctx, post.ID, ""))
		Must(phone.RemoveProfile(w.Ctx, ""))
		w.BackUp(phone)()
		Offline(phone, false)
		time.Sleep(time.Minute)
		for _, held := range w.ExpectHeld(phone, api.ByCopy, api.ByCopy, api.ByCopy) {
			if state, err := phone.Cancel(w.Ctx, held.ID); state != api.Cancelled {
				w.T.Errorf("the cancel of a %s says %q: %v", held.Kind, state, err)
			}
		}
		w.ExpectProfile(key, "heron///")
		w.ExpectShown("tide", post)
	})
}

func TestHeldEditsAreMadeInWhicheverOrderTheyAreConfirmed(t *testing.T) {
	withProfile(t, func(w *World, phone, _ *Peer, key string) {
		Offline(phone, true)
		Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Username: new("egret")}))
		Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("wades")}))
		w.BackUp(phone)()
		Offline(phone, false)
		time.Sleep(time.Minute)
		for _, held := range slices.Backward(w.ExpectHeld(phone, api.ByCopy, api.ByCopy)) {
			Must(phone.Confirm(w.Ctx, held.ID))
		}
		w.ExpectProfile(key, "egret//wades/")
	})
}

func TestAHeldPurgeLetsInNoPostThatItWouldTake(t *testing.T) {
	withProfile(t, func(w *World, phone, _ *Peer, _ string) {
		Must(phone.DeletePosts(w.Ctx, api.Purge{All: true}))
		Offline(phone, true)
		w.BackUp(phone)()
		_, err := phone.Publish(w.Ctx, api.Draft{Text: "old", Time: time.Now().Add(-time.Hour)})
		if !errors.Is(err, api.ErrConflict) {
			w.T.Errorf("a post of an old date: %v", err)
		}
		w.Pend(phone, api.Draft{Text: "new"})
	})
}
