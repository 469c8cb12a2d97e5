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

// The clock was not behind the last time that the phone had heard, so its error has left no trace.
func TestKnownBugAPostKeepsTheDateOfAClockThatARestartPutRight(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := postAndPutRight(w, 30*time.Second, true)
		time.Sleep(time.Minute)
		knownbug.Always(t, func() error {
			if len(w.Listed(phone)) == 0 {
				return errors.New("a post that is dated 30 s early has gone out")
			}
			return nil
		})
	})
}
