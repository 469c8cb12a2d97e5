package writes_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestADeleteElsewhereFindsAPostThatWasSignedAnew(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		Offline(laptop, true)
		w.RestartOffline(phone, 5*time.Second)
		time.Sleep(Due)
		Must(laptop.Delete(w.Ctx, w.Pend(phone, api.Draft{Text: "regret"}).ID, ""))
		for _, device := range []*Peer{phone, laptop} {
			Offline(device, false)
			w.Drain(device)
		}
		time.Sleep(Due)
		w.ExpectShown("regret")
	})
}

func TestAThreadStaysWholeWhenItsPostsAreSignedAnew(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		w.RestartOffline(phone, 5*time.Second)
		root := w.Pend(phone, api.Draft{Text: "ferry"}).ID
		replyTo := func(id string) api.Draft {
			return api.Draft{Text: "late", Labels: []string{"reply:" + id, "root:" + root}, RequestID: id}
		}
		thread := []string{root}
		for i := range 3 {
			if i == 2 {
				Offline(phone, false)
				w.Drain(phone)
			}
			thread = append(thread, Must(phone.Publish(w.Ctx, replyTo(thread[i]))).ID)
		}
		w.Drain(phone)
		Must(phone.Publish(w.Ctx, replyTo(root))) // a repeat
		time.Sleep(Due)
		now := func(id string) api.Receipt { return Must(phone.Receipt(w.Ctx, id)) }
		for i, reply := range thread[1:] {
			w.ExpectShown("reply:"+now(thread[i]).ID+" root:"+now(root).ID, now(reply))
		}
		if found := w.FindAll(phone, "late root:"+root, api.MaxLimit); len(found) != 3 {
			t.Errorf("on the phone the first id finds %d replies", len(found))
		}
	})
}
