package purges_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAClockThatFallsBehindMovesNoPurgeOn(t *testing.T) {
	// The first is a clock that was set back, and the second one that stood still while the device was off.
	for _, behind := range []time.Duration{time.Hour, 50 * time.Second} {
		t.Run(fmt.Sprint(behind), func(t *testing.T) {
			InWorld(t, 6, 100, func(_ *testing.T, w *World) {
				phone := w.Phone()
				laptop := w.LaptopOf(phone)
				w.Save(laptop, api.Draft{Text: "tide"})
				w.RestartOffline(phone, 0)
				Must(phone.DeletePosts(w.Ctx, api.Purge{All: true}))
				w.Kill(phone)
				time.Sleep(30 * time.Second)
				later := w.Save(laptop, api.Draft{Text: "tide"})
				time.Sleep(30 * time.Second)
				w.RestartOffline(phone, -behind)
				Offline(phone, false)
				keep(w, phone, later)
				w.ExpectShown("tide", later)
			})
		})
	}
}

func TestAClockThatIsSetBackUndoesNoLeaving(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		w.RestartOffline(phone, 0)
		w.Pend(phone, api.Draft{Text: "regret"})
		key := Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"})).Key
		w.Purge(laptop, api.Purge{All: true, Leave: true})
		Must(laptop.RemoveProfile(w.Ctx, ""))
		time.Sleep(Due)
		w.RestartOffline(phone, -time.Hour)
		Offline(phone, false)
		w.ExpectHeld(phone, api.ByPurge, api.ByProfile)
		w.ExpectProfile(key, "")
		w.ExpectShown("regret")
	})
}

func TestAnEndedPurgeDropsNoPostThatASlowClockDatesBeforeIt(t *testing.T) {
	for _, elsewhere := range []bool{false, true} {
		t.Run(fmt.Sprint("elsewhere=", elsewhere), func(t *testing.T) {
			InWorld(t, 6, 100, func(_ *testing.T, w *World) {
				phone := w.Phone()
				purger := w.LaptopOf(phone)
				if w.Save(phone, api.Draft{Text: "tide"}); !elsewhere {
					purger = phone
				}
				w.Purge(purger, api.Purge{All: true})
				w.RestartOffline(phone, -time.Hour)
				post := w.Pend(phone, api.Draft{Text: "tide"})
				w.RestartOffline(phone, 0)
				Offline(phone, false)
				Must(phone.Confirm(w.Ctx, w.ExpectHeld(phone, api.ByClock)[0].ID))
				if elsewhere {
					Must(phone.Confirm(w.Ctx, w.ExpectHeld(phone, api.ByPurge)[0].ID))
				}
				w.Drain(phone)
				time.Sleep(Due)
				w.ExpectShown("tide", Must(phone.Receipt(w.Ctx, post.ID)))
			})
		})
	}
}

func TestAPurgeTakesAPostThatAFastClockDatedAhead(t *testing.T) {
	for _, leave := range []bool{false, true} {
		t.Run(fmt.Sprint("leave=", leave), func(t *testing.T) {
			InWorld(t, 6, 100, func(t *testing.T, w *World) {
				phone := w.Phone()
				w.RestartOffline(phone, 2*time.Minute)
				w.Pend(phone, api.Draft{Text: "regret"})
				Offline(phone, false)
				time.Sleep(time.Minute)
				w.Purge(phone, api.Purge{All: true, Leave: leave})
				time.Sleep(2 * time.Minute)
				w.ExpectShown("regret")
				if err := phone.RemoveIdentity(w.Ctx, api.DefaultIdentity); err != nil {
					t.Fatal(err)
				}
			})
		})
	}
}

func TestAPurgeReachesNoFurtherForAPostThatWasDatedAhead(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		w.RestartOffline(phone, time.Minute)
		w.Pend(phone, api.Draft{Text: "tide"})
		Must(phone.DeletePosts(w.Ctx, api.Purge{All: true}))
		later := w.Save(laptop, api.Draft{Text: "tide"})
		time.Sleep(2 * time.Minute)
		Offline(phone, false)
		keep(w, phone, later)
		w.ExpectShown("tide", later)
	})
}
