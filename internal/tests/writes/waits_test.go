package writes_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestADeleteThatHasWaitedLongEndsSoonAfterItsPostComes(t *testing.T) {
	InWorld(t, 5, 10, func(t *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		Offline(phone, true)
		Offline(laptop, true)
		for range 8 {
			Must(laptop.Delete(w.Ctx, w.Pend(phone, api.Draft{Text: "regret"}).ID, ""))
		}
		w.Kill(phone)
		Offline(laptop, false)
		time.Sleep(20 * time.Minute)
		Offline(phone, false)
		w.Start(phone)
		w.Drain(phone)
		time.Sleep(45 * time.Second)
		if left := w.Listed(laptop); len(left) > 0 {
			t.Fatalf("pending are %q", left)
		}
	})
}

func TestADeleteEndsWhenAnotherDeviceHasCancelledItsPost(t *testing.T) {
	InWorld(t, 5, 10, func(_ *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		Offline(phone, true)
		Offline(laptop, true)
		post := w.Pend(phone, api.Draft{Text: "regret"})
		Must(laptop.Delete(w.Ctx, post.ID, ""))
		Must(phone.Cancel(w.Ctx, post.ID))
		Offline(phone, false)
		Offline(laptop, false)
		time.Sleep(2 * time.Minute)
		w.ExpectListed(laptop)
	})
}

func TestADeleteEndsThoughAPurgeStoppedItsPostOnAnotherDevice(t *testing.T) {
	InWorld(t, 5, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		Offline(phone, true)
		posts := map[string]api.Peer{w.Pend(phone, api.Draft{Text: "regret"}).ID: laptop}
		posts[Must(App(phone).Publish(w.Ctx, api.Draft{Text: "regret"})).ID] = App(laptop)
		for _, author := range posts {
			w.Purge(author, api.Purge{All: true})
		}
		Offline(phone, false)
		w.ExpectHeld(phone, api.ByPurge, api.ByPurge)
		w.Restart(phone)
		time.Sleep(time.Minute)
		Offline(laptop, true)
		for id, author := range posts {
			Must(author.Delete(w.Ctx, id, ""))
		}
		Offline(laptop, false)
		w.Drain(laptop)
		w.ExpectShown("regret")
	})
}

func TestAWriteThatWaitsForTheRateGoesAsThePeriodBegins(t *testing.T) {
	InWorld(t, 6, 1, func(t *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		for phase := range time.Duration(4) {
			Offline(phone, true)
			NextPeriod()
			time.Sleep(phase * time.Second)
			waiting := w.Pend(phone, api.Draft{Text: "waiting"})
			w.Save(laptop, api.Draft{Text: "import"})
			Offline(phone, false)
			NextPeriod()
			time.Sleep(time.Second)
			if state := Must(phone.Receipt(w.Ctx, waiting.ID)).State; state != api.Saved {
				t.Fatalf("a second into the next period it is %s", state)
			}
		}
	})
}

func TestCancelledPostsLeaveTheirSlots(t *testing.T) {
	InWorld(t, 6, 2, func(t *testing.T, w *World) {
		phone := w.Phone()
		NextPeriod()
		Offline(phone, true)
		for range 2 {
			Must(phone.Cancel(w.Ctx, w.Pend(phone, api.Draft{Text: "regret"}).ID))
		}
		Offline(phone, false)
		post := Must(phone.Publish(w.Ctx, api.Draft{Text: "wanted"}))
		time.Sleep(2 * Due)
		if state := Must(phone.Receipt(w.Ctx, post.ID)).State; state != api.Saved {
			t.Fatalf("the next post is %s", state)
		}
	})
}
