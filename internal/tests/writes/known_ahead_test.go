package writes_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// deleteAFirstID has a laptop delete what a phone's fast clock has dated an hour ahead. Both are offline at first.
func deleteAFirstID(w *World, asApp bool) (laptop *Peer) {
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

func TestKnownBugTheDeleteOfAFirstIDIsPendingUntilItsDate(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		laptop := deleteAFirstID(w, false)
		w.ExpectShown("regret")
		knownbug.Always(t, func() error {
			if listed := w.Listed(laptop); len(listed) > 0 {
				return fmt.Errorf("the post is gone, and pending is %q", listed)
			}
			return nil
		})
	})
}

func TestKnownBugAnAppsDeleteOfAFirstIDLeavesThePostShowing(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		deleteAFirstID(w, true)
		knownbug.Always(t, func() error {
			if len(w.FindAll(w.Peers[1], "regret", 1)) > 0 {
				return errors.New("the post shows two minutes after its delete")
			}
			return nil
		})
	})
}
