package writes_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// deleteAPostDatedAhead has a laptop delete what a phone has dated an hour ahead. Both are offline at first.
func deleteAPostDatedAhead(w *World, asApp bool) (laptop *Peer) {
	phone := w.Phone()
	laptop = w.LaptopOf(phone)
	var deleter api.Peer = laptop
	if asApp {
		Must(phone.CreateIdentity(w.Ctx, "app", node.SecretOf(AppSecret)))
		deleter = App(laptop)
	}
	draft := api.Draft{Text: "regret", As: map[bool]string{true: "app"}[asApp]}
	w.RestartOffline(laptop, time.Hour)
	w.RestartOffline(phone, time.Hour)
	Must(deleter.Delete(w.Ctx, w.Pend(phone, draft).ID, ""))
	Offline(phone, false)
	Offline(laptop, false)
	time.Sleep(2 * time.Minute)
	return laptop
}

func TestKnownBugTheDeleteOfAPostDatedAheadIsPendingUntilItsDate(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		laptop := deleteAPostDatedAhead(w, false)
		w.ExpectShown("regret")
		knownbug.Always(t, func() error {
			if listed := w.Listed(laptop); len(listed) > 0 {
				return fmt.Errorf("the post does not show, and pending is %q", listed)
			}
			return nil
		})
	})
}

func TestAPostDatedAheadDoesNotEscapeAnotherDevicesDelete(t *testing.T) {
	for _, asApp := range []bool{false, true} {
		t.Run(fmt.Sprint("app=", asApp), func(t *testing.T) {
			InWorld(t, 6, 100, func(_ *testing.T, w *World) {
				laptop := deleteAPostDatedAhead(w, asApp)
				w.ExpectShown("regret")
				time.Sleep(time.Hour)
				w.Drain(laptop)
				w.ExpectShown("regret")
			})
		})
	}
}

// The post's id holds its date, and was given before the network's time could be heard.
func TestKnownBugASlowClocksOfflinePostKeepsAnEarlyDate(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		w.Kill(phone)
		time.Sleep(10 * time.Minute)
		w.RestartOffline(phone, -time.Hour)
		made, post := time.Now(), w.Pend(phone, api.Draft{Text: "storm"})
		Offline(phone, false)
		w.Drain(phone)
		knownbug.Always(t, func() error {
			if early := made.Sub(Must(phone.Receipt(w.Ctx, post.ID)).Time); early > time.Minute {
				return fmt.Errorf("it is dated %v early", early)
			}
			return nil
		})
	})
}
