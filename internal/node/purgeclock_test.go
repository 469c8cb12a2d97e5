package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

func TestAClockThatFallsBehindMovesNoPurgeOn(t *testing.T) {
	// The first is a clock that was set back, and the second one that stood still while the device was off.
	for _, behind := range []time.Duration{time.Hour, 50 * time.Second} {
		t.Run(fmt.Sprint(behind), func(t *testing.T) {
			inWorld(t, 6, 100, func(_ *testing.T, w *world) {
				phone := w.phone()
				laptop := w.laptopOf(phone)
				w.save(laptop, api.Draft{Text: "tide"})
				w.restartOffline(phone, 0)
				must(phone.DeletePosts(w.ctx, api.Purge{All: true}))
				w.kill(phone)
				time.Sleep(30 * time.Second)
				later := w.save(laptop, api.Draft{Text: "tide"})
				time.Sleep(30 * time.Second)
				w.restartOffline(phone, -behind)
				offline(phone, false)
				w.drain(phone)
				w.expectShown("tide", later)
			})
		})
	}
}

func TestAClockThatIsSetBackUndoesNoLeaving(t *testing.T) {
	inWorld(t, 6, 100, func(_ *testing.T, w *world) {
		phone := w.phone()
		laptop := w.laptopOf(phone)
		w.restartOffline(phone, 0)
		w.pend(phone, api.Draft{Text: "regret"})
		key := must(phone.SetProfile(w.ctx, api.ProfileDraft{Username: "heron"})).Key
		w.purge(laptop, api.Purge{All: true, Leave: true})
		must(laptop.RemoveProfile(w.ctx, ""))
		time.Sleep(due)
		w.restartOffline(phone, -time.Hour)
		offline(phone, false)
		w.drain(phone)
		w.expectProfile(key, "")
		w.expectShown("regret")
	})
}

func TestAnEndedPurgeDropsNoPostThatASlowClockDatesBeforeIt(t *testing.T) {
	for _, elsewhere := range []bool{false, true} {
		t.Run(fmt.Sprint("elsewhere=", elsewhere), func(t *testing.T) {
			inWorld(t, 6, 100, func(_ *testing.T, w *world) {
				phone := w.phone()
				purger := w.laptopOf(phone)
				if w.save(phone, api.Draft{Text: "tide"}); !elsewhere {
					purger = phone
				}
				w.purge(purger, api.Purge{All: true})
				w.restartOffline(phone, -time.Hour)
				post := w.pend(phone, api.Draft{Text: "tide"})
				w.restartOffline(phone, 0)
				offline(phone, false)
				w.drain(phone)
				time.Sleep(due)
				w.expectShown("tide", post)
			})
		})
	}
}

func TestAPurgeTakesAPostThatAFastClockDatedAhead(t *testing.T) {
	for _, leave := range []bool{false, true} {
		t.Run(fmt.Sprint("leave=", leave), func(t *testing.T) {
			inWorld(t, 6, 100, func(t *testing.T, w *world) {
				phone := w.phone()
				w.restartOffline(phone, 2*time.Minute)
				w.pend(phone, api.Draft{Text: "regret"})
				offline(phone, false)
				time.Sleep(time.Minute)
				w.purge(phone, api.Purge{All: true, Leave: leave})
				time.Sleep(2 * time.Minute)
				w.expectShown("regret")
				if err := phone.RemoveIdentity(w.ctx, api.DefaultIdentity); err != nil {
					t.Fatal(err)
				}
			})
		})
	}
}

func TestAPurgeReachesNoFurtherForAPostThatWasDatedAhead(t *testing.T) {
	inWorld(t, 6, 100, func(_ *testing.T, w *world) {
		phone := w.phone()
		laptop := w.laptopOf(phone)
		w.restartOffline(phone, time.Minute)
		w.pend(phone, api.Draft{Text: "tide"})
		must(phone.DeletePosts(w.ctx, api.Purge{All: true}))
		later := w.save(laptop, api.Draft{Text: "tide"})
		time.Sleep(2 * time.Minute)
		offline(phone, false)
		w.drain(phone)
		w.expectShown("tide", later)
	})
}
