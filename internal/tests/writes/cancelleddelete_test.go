package writes_test

import (
	"sync"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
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

// An earlier release kept nothing of a cancelled post, and a delete is saved only once it has reached its post's terms.
func TestTheDeleteOfAPostThatAnEarlierReleaseCancelledEnds(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		Offline(phone, true)
		post := w.Pend(phone, api.Draft{Text: "regret"})
		Must(phone.Cancel(w.Ctx, post.ID))
		w.Kill(phone)
		id, old := Must(posting.ParseID(post.ID)), phone.Disk.Open()
		receipt := Must(cbor.Marshal([]any{api.Cancelled, nil, nil}))
		Must(0, old.Update(func(tx store.Writer) error { return tx.Put(store.Receipts, id[:], receipt) }))
		Must(0, old.Close())
		w.Start(phone)
		Must(phone.Delete(w.Ctx, post.ID, ""))
		Offline(phone, false)
		time.Sleep(3 * time.Minute)
		w.ExpectListed(phone)
	})
}
