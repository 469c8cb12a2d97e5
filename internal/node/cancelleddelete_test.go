package node_test

import (
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

func TestTheDeleteOfAPostThatWasCancelledHereEndsAndBarsItsBackup(t *testing.T) {
	inWorld(t, 6, 1000, func(_ *testing.T, w *world) {
		phone := w.phone()
		offline(phone, true)
		post := w.pend(phone, api.Draft{Text: "regret"})
		restore := w.backUp(phone)
		must(phone.Cancel(w.ctx, post.ID))
		w.restartOffline(phone, 0)
		must(phone.Delete(w.ctx, post.ID, ""))
		offline(phone, false)
		w.drain(phone)

		restore()
		w.drain(phone)
		time.Sleep(due)
		w.expectShown("regret")
	})
}

func TestADeleteThatRacesItsPostsCancelEnds(t *testing.T) {
	inWorld(t, 6, 1000, func(_ *testing.T, w *world) {
		phone := w.phone()
		offline(phone, true)
		phone.disk.SetSyncDelay(10 * time.Millisecond)
		for lag := range 20 * time.Millisecond / time.Millisecond {
			post := w.pend(phone, api.Draft{Text: "regret"})
			var both sync.WaitGroup
			both.Go(func() { _, _ = phone.Cancel(w.ctx, post.ID) }) // either may be too late
			time.Sleep(lag * time.Millisecond)
			must(phone.Delete(w.ctx, post.ID, ""))
			both.Wait()
		}
		offline(phone, false)
		w.drain(phone)
	})
}

func TestTheDeleteOfAPostThatAPurgeHasStoppedEnds(t *testing.T) {
	inWorld(t, 6, 100, func(_ *testing.T, w *world) {
		phone := w.phone()
		laptop := w.laptopOf(phone)
		offline(phone, true)
		post := w.pend(phone, api.Draft{Text: "regret"})
		w.purge(laptop, api.Purge{All: true})
		offline(phone, false)
		w.drain(phone)
		w.restartOffline(phone, 0)
		must(phone.Delete(w.ctx, post.ID, ""))
		offline(phone, false)
		w.drain(phone)
	})
}
