package node_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

func TestADeleteThatHasWaitedLongEndsSoonAfterItsPostComes(t *testing.T) {
	inWorld(t, 5, 10, func(t *testing.T, w *world) {
		phone := w.phone()
		laptop := w.laptopOf(phone)
		offline(phone, true)
		offline(laptop, true)
		for range 8 {
			must(laptop.Delete(w.ctx, w.pend(phone, api.Draft{Text: "regret"}).ID, ""))
		}
		w.kill(phone)
		offline(laptop, false)
		time.Sleep(20 * time.Minute)
		offline(phone, false)
		w.start(phone)
		w.drain(phone)
		time.Sleep(45 * time.Second)
		if left := w.listed(laptop); len(left) > 0 {
			t.Fatalf("pending are %q", left)
		}
	})
}

func TestADeleteEndsWhenAnotherDeviceHasCancelledItsPost(t *testing.T) {
	inWorld(t, 5, 10, func(_ *testing.T, w *world) {
		phone := w.phone()
		laptop := w.laptopOf(phone)
		offline(phone, true)
		offline(laptop, true)
		post := w.pend(phone, api.Draft{Text: "regret"})
		must(laptop.Delete(w.ctx, post.ID, ""))
		must(phone.Cancel(w.ctx, post.ID))
		offline(phone, false)
		offline(laptop, false)
		time.Sleep(2 * time.Minute)
		w.expectListed(laptop)
	})
}

func TestADeleteEndsThoughAPurgeStoppedItsPostOnAnotherDevice(t *testing.T) {
	inWorld(t, 5, 100, func(_ *testing.T, w *world) {
		phone := w.phone()
		laptop := w.laptopOf(phone)
		offline(phone, true)
		posts := map[string]api.Peer{w.pend(phone, api.Draft{Text: "regret"}).ID: laptop}
		posts[must(app(phone).Publish(w.ctx, api.Draft{Text: "regret"})).ID] = app(laptop)
		for _, author := range posts {
			w.purge(author, api.Purge{All: true})
		}
		offline(phone, false)
		w.drain(phone)
		w.restart(phone)
		time.Sleep(time.Minute)
		offline(laptop, true)
		for id, author := range posts {
			must(author.Delete(w.ctx, id, ""))
		}
		offline(laptop, false)
		w.drain(laptop)
		w.expectShown("regret")
	})
}

func TestAWriteThatWaitsForTheRateGoesAsThePeriodBegins(t *testing.T) {
	inWorld(t, 6, 1, func(t *testing.T, w *world) {
		phone := w.phone()
		laptop := w.laptopOf(phone)
		for phase := range time.Duration(4) {
			offline(phone, true)
			nextPeriod()
			time.Sleep(phase * time.Second)
			waiting := w.pend(phone, api.Draft{Text: "waiting"})
			w.save(laptop, api.Draft{Text: "import"})
			offline(phone, false)
			nextPeriod()
			time.Sleep(time.Second)
			if state := must(phone.Receipt(w.ctx, waiting.ID)).State; state != api.Saved {
				t.Fatalf("a second into the next period it is %s", state)
			}
		}
	})
}

func TestCancelledPostsLeaveTheirSlots(t *testing.T) {
	inWorld(t, 6, 2, func(t *testing.T, w *world) {
		phone := w.phone()
		nextPeriod()
		offline(phone, true)
		for range 2 {
			must(phone.Cancel(w.ctx, w.pend(phone, api.Draft{Text: "regret"}).ID))
		}
		offline(phone, false)
		post := must(phone.Publish(w.ctx, api.Draft{Text: "wanted"}))
		time.Sleep(2 * due)
		if state := must(phone.Receipt(w.ctx, post.ID)).State; state != api.Saved {
			t.Fatalf("the next post is %s", state)
		}
	})
}
