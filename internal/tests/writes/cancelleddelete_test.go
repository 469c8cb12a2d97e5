package writes_test

import (
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestTheDeleteOfAPostThatWasCancelledHereEndsAndBarsItsBackup(t *testing.T) {
	InWorld(t, 6, 1000, func(_ *testing.T, w *World) {
		phone := w.Phone()
		Offline(phone, true)
		post := w.Pend(phone, api.Draft{Text: "regret"})
		restore := w.BackUp(phone)
		Must(phone.Cancel(w.Ctx, post.ID))
		w.RestartOffline(phone, 0)
		Must(phone.Delete(w.Ctx, post.ID, ""))
		Offline(phone, false)
		w.Drain(phone)

		restore()
		w.Drain(phone)
		time.Sleep(Due)
		w.ExpectShown("regret")
	})
}

func TestADeleteThatRacesItsPostsCancelEnds(t *testing.T) {
	InWorld(t, 6, 1000, func(_ *testing.T, w *World) {
		phone := w.Phone()
		Offline(phone, true)
		phone.Disk.SetSyncDelay(10 * time.Millisecond)
		for lag := range 20 * time.Millisecond / time.Millisecond {
			post := w.Pend(phone, api.Draft{Text: "regret"})
			var both sync.WaitGroup
			both.Go(func() { _, _ = phone.Cancel(w.Ctx, post.ID) }) // either may be too late
			time.Sleep(lag * time.Millisecond)
			Must(phone.Delete(w.Ctx, post.ID, ""))
			both.Wait()
		}
		Offline(phone, false)
		w.Drain(phone)
	})
}

func TestTheDeleteOfAPostThatAPurgeHasStoppedEnds(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		Offline(phone, true)
		post := w.Pend(phone, api.Draft{Text: "regret"})
		w.Purge(laptop, api.Purge{All: true})
		Offline(phone, false)
		w.ExpectHeld(phone, api.ByPurge)
		w.RestartOffline(phone, 0)
		Must(phone.Delete(w.Ctx, post.ID, ""))
		Offline(phone, false)
		w.Drain(phone)
	})
}
