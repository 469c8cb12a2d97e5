package purges_test

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// The laptop's side has none of the holders of the author's shard, and so no post to delete.
func TestASavedPostStaysIfItsDeleteIsCancelledInACut(t *testing.T) {
	Long(t)
	InWorld(t, 20, 100, func(t *testing.T, w *World) {
		members := slices.Clone(w.Peers)
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		sortFromHomeOf(Must(posting.ParseKey(Must(phone.Identities(w.Ctx))[0].Key)), members)
		post := w.Save(phone, api.Draft{Text: "kept"})
		time.Sleep(time.Minute)
		w.Kill(phone)
		heal := w.Part(members[:cutoffHolders], append(members[cutoffHolders:], laptop))
		Must(laptop.Delete(w.Ctx, post.ID, ""))
		time.Sleep(2 * time.Minute)
		if state := Must(laptop.Cancel(w.Ctx, post.ID)); state != api.Cancelled {
			t.Errorf("the delete is %s", state)
		}
		heal()
		time.Sleep(time.Minute)
		w.ExpectShown("kept", post)
	})
}

func TestADeleteWhoseRecallIsOutIsNotCalledCancelled(t *testing.T) {
	InWorld(t, 6, 10, func(t *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		Offline(phone, true)
		Offline(laptop, true)
		post := w.Pend(phone, api.Draft{Text: "regret"})
		Must(laptop.Delete(w.Ctx, post.ID, ""))
		Offline(laptop, false)
		time.Sleep(time.Minute)
		Offline(laptop, true)
		w.Restart(laptop)
		if state := Must(laptop.Cancel(w.Ctx, post.ID)); state != api.Recalled {
			t.Errorf("the delete is %s", state)
		}
		w.ExpectListed(laptop)
		Offline(phone, false)
		w.Drain(phone)
		w.ExpectShown("regret")
	})
}

func TestTheDeleteOfAPostThatItsDeviceHasDroppedDoesNotAskTheRing(t *testing.T) {
	InWorld(t, 0, 100, func(t *testing.T, w *World) {
		w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			if _, seeks := request.(wire.Request[wire.Seek]); seeks {
				t.Error("a device asks the ring")
			}
			return next()
		})
		w.Grow(6)
		phone := w.Phone()
		laptop, tablet := w.LaptopOf(phone), w.LaptopOf(phone)
		Offline(phone, true)
		post := w.Pend(phone, api.Draft{Text: "regret"})
		Offline(laptop, true)
		Must(laptop.Delete(w.Ctx, post.ID, ""))
		Offline(laptop, false)
		time.Sleep(time.Minute)
		Offline(phone, false)
		w.Drain(laptop)
		if state := Must(tablet.Delete(w.Ctx, post.ID, "")); state != api.Saved {
			t.Errorf("a repeat is %s", state)
		}
	})
}
