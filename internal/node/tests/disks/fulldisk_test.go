package disks_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAClientOnAFullDiskSaysSoAndCanStillTakeThingsBack(t *testing.T) {
	InWorld(t, 5, 100, func(t *testing.T, w *World) {
		client := w.AddOutsider()
		Must(client.SetProfile(w.Ctx, api.ProfileDraft{Username: "myself"}))
		keyed := Must(App(w.Peers[0]).Publish(w.Ctx, api.Draft{Text: "keyed"}))
		time.Sleep(Due)
		saysFull := func() bool {
			return slices.ContainsFunc(Must(client.Status(w.Ctx)).Problems, func(p api.Problem) bool { return p.Code == "disk_full" })
		}
		client.Disk.SetFull(true)
		if _, err := client.Publish(w.Ctx, api.Draft{Text: "no room"}); !errors.Is(err, api.ErrDiskFull) || !saysFull() {
			t.Errorf("a post gets %v, and the status says full: %t", err, saysFull())
		}
		if state, err := App(client).Delete(w.Ctx, keyed.ID, ""); state != api.Saved {
			t.Errorf("a delete by a key that is new here is %q: %v", state, err)
		}
		if removal, err := client.RemoveProfile(w.Ctx, ""); removal.State != api.Saved {
			t.Errorf("the profile's removal is %q: %v", removal.State, err)
		}
		if client.Disk.SetFull(false); saysFull() {
			t.Error("the status still says full")
		}
	})
}

// A profile is shown only once it is on disk, or a restart could show an older one.
func TestAClientOnAFullDiskFindsPeopleThatItHasNotSeen(t *testing.T) {
	InWorld(t, 5, 100, func(t *testing.T, w *World) {
		client := w.AddOutsider()
		Must(w.Peers[0].SetProfile(w.Ctx, api.ProfileDraft{Username: "ana"}))
		time.Sleep(Due)
		client.Disk.SetFull(true)
		answer := Must(client.People(w.Ctx, api.Request{Query: "ana"}))
		if len(answer.Results) == 0 && !answer.Partial {
			t.Fatal("the answer lacks the profile, and is not flagged")
		}
		knownbug.Always(t, func() error {
			if len(answer.Results) == 0 {
				return errors.New("the answer is flagged and empty")
			}
			return nil
		})
	})
}
