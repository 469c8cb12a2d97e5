package writes_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// editAfterLaptop has a phone that has started offline edit a post after the laptop has, and then come online.
// One with a wrong clock restarts first, which leaves it no way to date its edits.
func editAfterLaptop(w *World, ahead time.Duration, texts ...string) (*Peer, api.Receipt) {
	phone := w.Phone()
	laptop := w.LaptopOf(phone)
	post := w.Save(phone, api.Draft{Text: "ferry nine"})
	w.RestartOffline(phone, ahead)
	time.Sleep(time.Minute)
	correct(w, laptop, post, "ferry ten", api.Saved)
	time.Sleep(time.Minute)
	for _, text := range texts {
		correct(w, phone, post, text, api.Pending)
	}
	if ahead != 0 {
		w.RestartOffline(phone, ahead)
	}
	Offline(phone, false)
	return phone, post
}

func TestARightClocksLaterEditsOfAPostWinUnasked(t *testing.T) {
	InWorld(t, 7, 100, func(_ *testing.T, w *World) {
		phone, _ := editAfterLaptop(w, 0, "ferry one", "ferry two", "ferry three", "ferry noon")
		w.Drain(phone)
		time.Sleep(Due)
		expectTexts(w, map[string]string{"ferry": "ferry noon", "ten": "", "one": "", "two": "", "three": ""})
	})
}

func TestASlowClocksLaterEditOfAPostIsHeld(t *testing.T) {
	bothWays(t, "confirms", func(t *testing.T, w *World, confirms bool) {
		phone, _ := editAfterLaptop(w, -time.Hour, "ferry noon")
		w.ExpectHeld(phone, api.ByVersion)
		w.Kill(phone)
		w.Start(phone)
		time.Sleep(time.Minute)
		held := w.ExpectHeld(phone, api.ByVersion)[0]
		want := map[string]string{"ferry": "ferry ten", "nine": "", "noon": ""}
		expectTexts(w, want)
		if !confirms {
			Must(phone.Cancel(w.Ctx, held.ID))
		} else if state := Must(phone.Confirm(w.Ctx, held.ID)); state != api.Saved {
			t.Errorf("the confirmed edit is %s", state)
		} else {
			want = map[string]string{"ferry": "ferry noon", "nine": "", "ten": ""}
		}
		w.ExpectListed(phone)
		time.Sleep(Due)
		expectTexts(w, want)
	})
}

func TestALaterWriteOfItsPostEndsAHeldEdit(t *testing.T) {
	bothWays(t, "deletes", func(_ *testing.T, w *World, deletes bool) {
		phone, post := editAfterLaptop(w, -time.Hour, "ferry one", "ferry two")
		w.ExpectHeld(phone, api.ByVersion, api.ByVersion)
		want := ""
		if deletes {
			Must(phone.Delete(w.Ctx, post.ID, ""))
		} else {
			want = "ferry noon"
			correct(w, phone, post, want, api.Saved)
		}
		w.Drain(phone)
		time.Sleep(Due)
		expectTexts(w, map[string]string{"ferry": want, "one": "", "two": "", "nine": "", "ten": ""})
	})
}

func TestAFastClocksEarlierEditOfAPostUndoesNoLaterOne(t *testing.T) {
	bothWays(t, "restarts", func(_ *testing.T, w *World, restarts bool) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		post := w.Save(phone, api.Draft{Text: "ferry nine"})
		w.RestartOffline(phone, 2*time.Minute)
		correct(w, phone, post, "ferry noon", api.Pending)
		time.Sleep(time.Minute)
		correct(w, laptop, post, "ferry ten", api.Saved)
		if restarts {
			w.RestartOffline(phone, 0)
		}
		Offline(phone, false)
		time.Sleep(2 * time.Minute)
		expectTexts(w, map[string]string{"ferry": "ferry ten", "noon": ""})
		if !restarts {
			w.ExpectListed(phone)
			return
		}
		Must(phone.Confirm(w.Ctx, w.ExpectHeld(phone, api.ByVersion)[0].ID))
		time.Sleep(Due)
		expectTexts(w, map[string]string{"ferry": "ferry noon", "ten": ""})
	})
}

func TestAnEditOnTopOfAFastClocksUndoesNoLaterOne(t *testing.T) {
	InWorld(t, 7, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		post := w.Save(phone, api.Draft{Text: "ferry nine"})
		w.RestartOffline(phone, 5*time.Minute)
		correct(w, phone, post, "ferry one", api.Pending)
		w.RestartOffline(phone, 5*time.Minute)
		Offline(phone, false)
		time.Sleep(time.Minute)
		Must(phone.Edit(w.Ctx, post.ID, api.Edit{Text: "ferry two"}))
		time.Sleep(time.Minute)
		expectTexts(w, map[string]string{"ferry": "ferry two", "one": ""})
		correct(w, laptop, post, "ferry ten", api.Saved)
		time.Sleep(5 * time.Minute)
		expectTexts(w, map[string]string{"ferry": "ferry ten", "one": "", "two": ""})
		w.ExpectListed(phone)
	})
}

func TestADevicesOwnEditsOfAPostHoldNoneOfItsOthers(t *testing.T) {
	InWorld(t, 7, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		post := w.Save(phone, api.Draft{Text: "ferry nine"})
		correct(w, phone, post, "ferry ten", api.Saved)
		w.RestartOffline(phone, -time.Hour)
		for _, text := range []string{"ferry one", "ferry two", "ferry noon"} {
			correct(w, phone, post, text, api.Pending)
		}
		w.RestartOffline(phone, 0)
		Offline(phone, false)
		w.Drain(phone)
		time.Sleep(Due)
		expectTexts(w, map[string]string{"ferry": "ferry noon", "ten": "", "one": "", "two": ""})
	})
}

func TestConfirmingAHeldEditOfAPostLeavesTheNextHeld(t *testing.T) {
	InWorld(t, 7, 100, func(_ *testing.T, w *World) {
		phone, _ := editAfterLaptop(w, -time.Hour, "ferry one", "ferry two")
		for _, held := range w.ExpectHeld(phone, api.ByVersion, api.ByVersion) {
			Must(phone.Confirm(w.Ctx, held.ID))
		}
		time.Sleep(Due)
		expectTexts(w, map[string]string{"ferry": "ferry two", "one": "", "ten": ""})
	})
}

func TestAHeldEditOfAPostIsConfirmedOffline(t *testing.T) {
	bothWays(t, "restartsAgain", func(_ *testing.T, w *World, restartsAgain bool) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		post := w.Save(phone, api.Draft{Text: "ferry nine"})
		w.RestartOffline(phone, 0)
		correct(w, phone, post, "ferry noon", api.Pending)
		correct(w, laptop, post, "ferry ten", api.Saved)
		w.RestartOffline(phone, 0)
		Offline(phone, false)
		held := w.ExpectHeld(phone, api.ByVersion)[0]
		w.RestartOffline(phone, map[bool]time.Duration{false: -time.Hour}[restartsAgain])
		Must(phone.Confirm(w.Ctx, held.ID))
		if restartsAgain {
			w.RestartOffline(phone, 0)
		}
		Offline(phone, false)
		w.Drain(phone)
		time.Sleep(Due)
		expectTexts(w, map[string]string{"ferry": "ferry noon", "ten": ""})
	})
}
