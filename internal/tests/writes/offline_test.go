package writes_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// A post's id holds its date, and never changes. So one with a wrong date waits for a confirm, which makes another.
func TestAPostMadeOfflineGetsTheNetworksDate(t *testing.T) {
	for _, ahead := range []time.Duration{time.Hour, 0, -time.Hour} {
		for _, off := range []time.Duration{0, 10 * time.Minute} {
			for _, restarts := range []bool{false, true} {
				t.Run(fmt.Sprint(ahead, " ", off, " ", restarts), func(t *testing.T) {
					InWorld(t, 6, 100, func(_ *testing.T, w *World) { postOffline(w, ahead, off, restarts) })
				})
			}
		}
	}
}

// postOffline has a phone post offline, after it has been switched off for some time.
func postOffline(w *World, ahead, off time.Duration, restarts bool) {
	phone := w.Phone()
	w.Save(phone, api.Draft{Text: "calm"})
	w.RestartOffline(phone, ahead)
	w.Kill(phone)
	time.Sleep(off)
	w.RestartOffline(phone, ahead)
	made, first := time.Now(), w.Pend(phone, api.Draft{Text: "storm"})
	if restarts {
		w.RestartOffline(phone, ahead)
	}
	time.Sleep(time.Minute)
	Offline(phone, false)
	time.Sleep(Due)
	isWrong := ahead > 0 || ahead < 0 && off > 0 // or else the last time that it has heard is right
	if isWrong {
		w.ExpectShown("storm")
		held := w.ExpectHeld(phone, api.ByClock)[0]
		if restarts { // nothing tells when it was made
			made = time.Now()
		}
		Must(phone.Confirm(w.Ctx, held.ID))
	}
	w.Drain(phone)
	saved := Must(phone.Receipt(w.Ctx, first.ID))
	if saved.State != api.Saved || saved.Time.Sub(made).Abs() > 2*time.Second || isWrong == (saved.ID == first.ID) {
		w.T.Fatalf("a post from %v is %s, and dated %v", made, saved.State, saved.Time)
	}
	time.Sleep(Due)
	w.ExpectShown("storm", saved)
	Must(phone.Delete(w.Ctx, first.ID, ""))
	w.Drain(phone)
	w.ExpectShown("storm")
}

// postAndPutRight has a phone post offline with a slow clock, after it has been off for a minute.
func postAndPutRight(w *World, slow time.Duration, restarts bool) *Peer {
	r := &rivalEdits{World: w, phone: w.Phone()}
	w.Save(r.phone, api.Draft{Text: "calm"})
	w.Kill(r.phone)
	time.Sleep(time.Minute)
	r.ahead.Store(int64(-slow))
	r.restartPhone()
	w.Pend(r.phone, api.Draft{Text: "storm"})
	if r.ahead.Store(0); restarts {
		r.restartPhone()
	}
	Offline(r.phone, false)
	return r.phone
}

func TestASlowClocksPostIsHeldThoughTheClockHasBeenPutRight(t *testing.T) {
	bothWays(t, "restarts", func(_ *testing.T, w *World, restarts bool) {
		w.ExpectHeld(postAndPutRight(w, time.Hour, restarts), api.ByClock)
	})
}

func TestASlowClocksPostNeedsNoConfirmIfTheNetworkAnswersDuringItsRequest(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		w.Kill(phone)
		time.Sleep(time.Minute)
		w.RestartOffline(phone, -time.Hour)
		time.AfterFunc(10*time.Millisecond, func() { Offline(phone, false) })
		made, post := time.Now(), Must(phone.Publish(w.Ctx, api.Draft{Text: "storm"}))
		w.Drain(phone)
		if post.Time.Sub(made).Abs() > 2*time.Second {
			t.Errorf("a post from %v is dated %v", made, post.Time)
		}
	})
}

// A backup cannot know of a later cancel.
func TestARestoredBackupHoldsTheWritesThatWereCancelled(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		Offline(phone, true)
		post := w.Pend(phone, api.Draft{Text: "regret"})
		key := Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"})).Key
		restore := w.BackUp(phone)
		for _, write := range Must(phone.Pending(w.Ctx)) {
			Must(phone.Cancel(w.Ctx, write.ID))
		}
		Offline(phone, false)
		restore()
		time.Sleep(time.Minute)
		w.ExpectShown("regret")
		w.ExpectProfile(key, "")

		for _, write := range w.ExpectHeld(phone, api.ByCopy, api.ByCopy) {
			Must(phone.Confirm(w.Ctx, write.ID))
		}
		w.ExpectProfile(key, "heron///")
		w.ExpectShown("regret", post)
	})
}

// The original has saved the post, and the clock is slow only after the restore.
func TestARestoredBackupDoesNotDoubleAPostThatItDatesEarly(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		w.Save(phone, api.Draft{Text: "calm"})
		w.RestartOffline(phone, 0)
		post := w.Pend(phone, api.Draft{Text: "storm"})
		restore := w.BackUp(phone)
		Offline(phone, false)
		w.Drain(phone)
		time.Sleep(time.Minute)
		Offline(phone, true)
		restore()
		w.RestartOffline(phone, -30*time.Second)
		Offline(phone, false)
		time.Sleep(time.Minute)
		w.ExpectListed(phone)
		w.ExpectShown("storm", post)
	})
}
