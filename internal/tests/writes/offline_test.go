package writes_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAPostMadeOfflineIsDatedBetweenTheLastKnownTimeAndItsSaving(t *testing.T) {
	for _, ahead := range []time.Duration{time.Hour, -time.Hour} {
		for restarts := range 2 {
			t.Run(fmt.Sprint(ahead, " ", restarts), func(t *testing.T) {
				InWorld(t, 6, 100, func(t *testing.T, w *World) {
					phone := w.Phone()
					w.Save(phone, api.Draft{Text: "calm"})
					w.RestartOffline(phone, ahead)
					made, first := time.Now(), w.Pend(phone, api.Draft{Text: "storm"})
					for range restarts {
						w.RestartOffline(phone, ahead)
					}
					time.Sleep(time.Minute)
					Offline(phone, false)
					if time.Sleep(Due); ahead > 0 {
						Must(phone.Confirm(w.Ctx, w.ExpectHeld(phone, api.ByClock)[0].ID))
						made = time.Now()
					}
					w.Drain(phone)
					saved := Must(phone.Receipt(w.Ctx, first.ID))
					if saved.State != api.Saved || saved.Time.Sub(made).Abs() > 2*time.Second {
						t.Fatalf("a post from %v is %s, and dated %v", made, saved.State, saved.Time)
					}
					time.Sleep(Due)
					w.ExpectShown("storm", saved)
					Must(phone.Delete(w.Ctx, first.ID, ""))
					w.Drain(phone)
					w.ExpectShown("storm")
				})
			})
		}
	}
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
