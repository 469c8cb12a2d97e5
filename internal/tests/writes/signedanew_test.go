package writes_test

import (
	"errors"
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

// The removal erases the note that links the two ids, and not the request's.
func TestARepeatFindsAPostThatWasSignedAnewBeforeItsIdentityWasRemoved(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone, draft := w.Phone(), api.Draft{Text: "ferry", RequestID: "one"}
		w.RestartOffline(phone, 5*time.Second)
		w.Pend(phone, draft)
		Offline(phone, false)
		w.Drain(phone)
		time.Sleep(Due)
		secret := Must(phone.Secret(w.Ctx, ""))
		Must(0, phone.RemoveIdentity(w.Ctx, api.DefaultIdentity))
		Must(phone.CreateIdentity(w.Ctx, api.DefaultIdentity, secret))
		if state := Must(phone.Publish(w.Ctx, draft)).State; state != api.Saved {
			t.Errorf("the repeat says %s", state)
		}
	})
}

// No replica takes a delete that is dated ahead, and only the phone knows the post's new id.
func TestADeleteElsewhereOfAFirstIDTakesEffectBeforeItsDate(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		Offline(laptop, true)
		w.RestartOffline(phone, time.Hour)
		Must(laptop.Delete(w.Ctx, w.Pend(phone, api.Draft{Text: "regret"}).ID, ""))
		Offline(phone, false)
		Offline(laptop, false)
		time.Sleep(2 * time.Minute)
		if shown := w.FindAll(w.Peers[1], "regret", 1); len(shown) > 0 {
			t.Errorf("%s still shows", shown[0])
		}
	})
}

func TestAFirstIDFindsTheRepliesThatCarryEitherID(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		w.RestartOffline(phone, 5*time.Second)
		label := "reply:" + w.Pend(phone, api.Draft{Text: "ferry"}).ID
		Offline(phone, false)
		w.Drain(phone)
		for _, author := range []api.Peer{phone, App(phone)} { // an app's reply cannot be signed anew
			Must(author.Publish(w.Ctx, api.Draft{Text: "late", Labels: []string{label}}))
		}
		Must(phone.Publish(w.Ctx, api.Draft{Text: label}))
		time.Sleep(Due)
		for query, want := range map[string]int{label: 2, "late -" + label: 0, "late NOT " + label: 0, `"` + label + `"`: 1} {
			if found := w.FindAll(phone, query, api.MaxLimit); len(found) != want {
				t.Errorf("%s finds %d posts, want %d", query, len(found), want)
			}
		}
	})
}

func TestAReplyToAHeldPostWithAWrongDateSaysWhatItWaitsFor(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		w.RestartOffline(phone, 5*time.Second)
		parent := w.Pend(phone, api.Draft{Text: "ferry"}).ID
		w.BackUp(phone)()
		reply := w.Pend(phone, api.Draft{Text: "late", Labels: []string{"reply:" + parent}}).ID
		Offline(phone, false)
		time.Sleep(time.Minute)
		w.ExpectHeld(phone, "", api.ByCopy) // the fast clock has the post listed last
		Must(phone.Confirm(w.Ctx, parent))
		w.Drain(phone)
		time.Sleep(Due)
		w.ExpectShown("reply:"+Must(phone.Receipt(w.Ctx, parent)).ID, Must(phone.Receipt(w.Ctx, reply)))
	})
}

func TestAnAppsDeleteIsNotCalledInvalidByAnUnconfirmedClock(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		w.RestartOffline(phone, -time.Hour)
		time.Sleep(time.Minute)
		w.RestartOffline(phone, -time.Hour)
		id := Must(App(w.Peers[1]).Publish(w.Ctx, api.Draft{Text: "regret"})).ID
		if _, err := App(phone).Delete(w.Ctx, id, ""); !errors.Is(err, api.ErrUnavailable) {
			t.Errorf("the delete ends with %v", err)
		}
	})
}

func TestALiveSearchFollowsAPostToItsNewID(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		w.RestartOffline(phone, 5*time.Second)
		first := w.Pend(phone, api.Draft{Text: "ferry"}).ID
		thread := w.Watch(phone, "reply:"+first)
		time.Sleep(2 * time.Second)
		Offline(phone, false)
		w.Drain(phone)
		id := Must(phone.Receipt(w.Ctx, first)).ID
		if time.Sleep(time.Minute); id == first {
			t.Fatal("the post was not signed anew")
		}
		reply := w.Save(w.Peers[0], api.Draft{Text: "late", Labels: []string{"reply:" + id}})
		thread.Expect(t, "unavailable current", []api.Receipt{reply})
	})
}
