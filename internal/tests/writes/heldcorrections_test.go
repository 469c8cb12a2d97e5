package writes_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// The network has the post either way. Only the edit itself shows that it was not cancelled.
func TestABackupHoldsAnEditOfAPostUnlessItWasMade(t *testing.T) {
	bothWays(t, "cancelled", func(_ *testing.T, w *World, cancelled bool) {
		phone := w.Phone()
		post := w.Save(phone, api.Draft{Text: "ferry nine"})
		Offline(phone, true)
		correct(w, phone, post, "ferry regret", api.Pending)
		restore := w.BackUp(phone)
		if cancelled {
			Must(phone.Cancel(w.Ctx, Must(phone.Pending(w.Ctx))[0].ID))
		}
		Offline(phone, false)
		w.Drain(phone)
		restore()
		time.Sleep(time.Minute)
		if !cancelled {
			w.ExpectListed(phone)
			expectTexts(w, map[string]string{"ferry": "ferry regret", "nine": ""})
			return
		}
		expectTexts(w, map[string]string{"ferry": "ferry nine", "regret": ""})
		Must(phone.Cancel(w.Ctx, w.ExpectHeld(phone, api.ByCopy)[0].ID))
		w.ExpectListed(phone)
	})
}

func TestAnEditThatIsPublishedAsADraftIsSavedOnlyOnceItIsMade(t *testing.T) {
	InWorld(t, 7, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		post := w.Save(phone, api.Draft{Text: "ferry nine"})
		time.Sleep(time.Minute)
		edit := func(text string) api.Draft {
			return api.Draft{Text: text, Time: post.Time, EditOf: &api.Edited{ID: post.ID, Time: time.Now()}}
		}
		first := edit("ferry ten")
		time.Sleep(time.Second)
		for _, draft := range []api.Draft{first, edit("ferry noon")} {
			w.Save(phone, draft)
			time.Sleep(Due)
			expectTexts(w, map[string]string{"ferry": draft.Text, "nine": ""})
		}
		w.Save(phone, first)
		expectTexts(w, map[string]string{"ferry": "ferry noon", "ten": ""})
	})
}

func TestAnEditThatIsPublishedAsADraftIsPendingWhileAWordLacksIt(t *testing.T) {
	var ignoring Ignoring
	InEmptyWorld(t, ignoring.Tune, func(_ *testing.T, w *World) {
		w.Grow(7)
		phone := w.Phone()
		post := w.Save(phone, api.Draft{Text: "ferry nine"})
		ignoring.Only("ten")
		w.Pend(phone, api.Draft{Text: "ferry ten", Time: post.Time, EditOf: &api.Edited{ID: post.ID, Time: time.Now()}})
	})
}

func TestAnEditThatAFastClockHasDatedAheadIsHeld(t *testing.T) {
	bothWays(t, "deletes", func(t *testing.T, w *World, deletes bool) {
		phone := w.Phone()
		post := w.Save(phone, api.Draft{Text: "ferry nine"})
		w.RestartOffline(phone, 24*time.Hour)
		correct(w, phone, post, "ferry ten", api.Pending)
		w.RestartOffline(phone, 24*time.Hour)
		Offline(phone, false)
		held := w.ExpectHeld(phone, api.ByClock)[0]
		if _, err := phone.Confirm(w.Ctx, held.ID); !errors.Is(err, api.ErrConflict) {
			t.Errorf("its confirm: %v", err)
		}
		want := ""
		if deletes {
			Must(phone.Delete(w.Ctx, post.ID, ""))
		} else {
			want = "ferry noon"
			Must(phone.Cancel(w.Ctx, held.ID))
			correct(w, phone, post, want, api.Saved)
		}
		w.Drain(phone)
		time.Sleep(Due)
		expectTexts(w, map[string]string{"ferry": want, "nine": "", "ten": ""})
	})
}

func TestAnAppCanEditAPostToAShortText(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		app := App(w.Phone())
		correct(w, app, Must(app.Publish(w.Ctx, api.Draft{Text: "no"})), "k", api.Saved)
		time.Sleep(Due)
		expectTexts(w, map[string]string{"k": "k", "no": ""})
	})
}
