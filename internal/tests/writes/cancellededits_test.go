package writes_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestTheCancelOfADraftThatHasMetAnEditLeavesThePost(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			var ignoring Ignoring
			InEmptyWorld(t, ignoring.Tune, func(t *testing.T, w *World) {
				w.Grow(7)
				phone, draft := w.Phone(), api.Draft{Text: "ferry nine", Time: time.Now().Add(-time.Hour)}
				laptop := w.LaptopOf(phone)
				post := w.Save(laptop, draft)
				correct(w, laptop, post, "ferry ten", api.Saved)
				ignoring.Only("ten")
				w.Pend(phone, draft)
				if restarts {
					w.Restart(phone)
				}
				listed := Must(phone.Pending(w.Ctx))[0]
				if state, err := phone.Cancel(w.Ctx, listed.ID); listed.Cancellable || !errors.Is(err, api.ErrConflict) {
					t.Errorf("the cancel of %+v says %q: %v", listed, state, err)
				}
				ignoring.Only()
				w.Drain(phone)
				time.Sleep(Due)
				expectTexts(w, map[string]string{"ferry": "ferry ten", "nine": ""})
				if state := Must(phone.Receipt(w.Ctx, post.ID)).State; state != api.Saved {
					t.Errorf("its receipt says %s", state)
				}
			})
		})
	}
}

// deleteAndCancel checks that the delete stands alone for the pending edits, with the last one's text.
func deleteAndCancel(w *World, phone *Peer, post api.Receipt, text string) {
	w.T.Helper()
	Must(phone.Delete(w.Ctx, post.ID, ""))
	if listed := Must(phone.Pending(w.Ctx)); len(listed) != 1 || listed[0].Text != text {
		w.T.Errorf("with the delete, pending are %+v", listed)
	}
	Must(phone.Cancel(w.Ctx, post.ID))
}

func TestAnOfflineEditGetsItsTrueDateThoughADeleteWasCancelled(t *testing.T) {
	for _, ahead := range []time.Duration{-time.Hour, time.Hour} {
		t.Run(ahead.String(), func(t *testing.T) {
			InWorld(t, 7, 100, func(_ *testing.T, w *World) {
				phone := w.Phone()
				post := w.Save(phone, api.Draft{Text: "ferry nine"})
				correct(w, w.LaptopOf(phone), post, "ferry ten", api.Saved)
				w.RestartOffline(phone, ahead)
				correct(w, phone, post, "ferry noon", api.Pending)
				deleteAndCancel(w, phone, post, "ferry noon")
				Offline(phone, false)
				w.Drain(phone)
				time.Sleep(Due)
				expectTexts(w, map[string]string{"ferry": "ferry noon", "ten": ""})
			})
		})
	}
}

func TestACancelledDeleteGivesEveryEditBack(t *testing.T) {
	bothWays(t, "restarts", func(_ *testing.T, w *World, restarts bool) {
		phone := w.Phone()
		post := w.Save(phone, api.Draft{Text: "ferry nine"})
		w.RestartOffline(phone, 0)
		for i := range 4 {
			correct(w, phone, post, fmt.Sprint("ferry w", i), api.Pending)
		}
		before := w.Listed(phone)
		deleteAndCancel(w, phone, post, "ferry w3")
		w.ExpectListed(phone, before...)
		if restarts {
			w.RestartOffline(phone, 0)
		}
		Offline(phone, false)
		w.Drain(phone)
		time.Sleep(Due)
		expectTexts(w, map[string]string{"ferry": "ferry w3", "w0": "", "w1": "", "w2": ""})
	})
}

func TestACancelledEditLeavesItsFastDateToNoOther(t *testing.T) {
	InWorld(t, 7, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		post := w.Save(phone, api.Draft{Text: "ferry nine"})
		w.RestartOffline(phone, time.Hour)
		correct(w, phone, post, "ferry one", api.Pending)
		correct(w, phone, post, "ferry two", api.Pending)
		Must(phone.Cancel(w.Ctx, Must(phone.Pending(w.Ctx))[0].ID))
		Offline(phone, false)
		w.Drain(phone)
		time.Sleep(Due)
		expectTexts(w, map[string]string{"ferry": "ferry two", "one": ""})
	})
}

func TestAConfirmThatRacesADeleteIsNotCalledSaved(t *testing.T) {
	InWorld(t, 7, 100, func(t *testing.T, w *World) {
		phone, post := editAfterLaptop(w, -time.Hour, "ferry noon")
		held := w.ExpectHeld(phone, api.ByVersion)[0]
		Offline(phone, true)
		phone.Disk.SetSyncDelay(10 * time.Millisecond)
		var both sync.WaitGroup
		both.Go(func() {
			if state, _ := phone.Confirm(w.Ctx, held.ID); state == api.Saved { // it may be too late
				t.Error("the edit is called saved, with no network")
			}
		})
		time.Sleep(5 * time.Millisecond)
		Must(phone.Delete(w.Ctx, post.ID, ""))
		both.Wait()
	})
}
