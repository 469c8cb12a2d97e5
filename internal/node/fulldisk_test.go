package node_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
)

func TestAClientOnAFullDiskSaysSoAndCanStillTakeThingsBack(t *testing.T) {
	inWorld(t, 5, 100, func(t *testing.T, w *world) {
		client := w.addOutsider()
		must(client.SetProfile(w.ctx, api.ProfileDraft{Username: "myself"}))
		keyed := must(app(w.peers[0]).Publish(w.ctx, api.Draft{Text: "keyed"}))
		time.Sleep(due)
		saysFull := func() bool {
			return slices.ContainsFunc(must(client.Status(w.ctx)).Problems, func(p api.Problem) bool { return p.Code == "disk_full" })
		}
		client.disk.SetFull(true)
		if _, err := client.Publish(w.ctx, api.Draft{Text: "no room"}); !errors.Is(err, api.ErrDiskFull) || !saysFull() {
			t.Errorf("a post gets %v, and the status says full: %t", err, saysFull())
		}
		if state, err := app(client).Delete(w.ctx, keyed.ID, ""); state != api.Saved {
			t.Errorf("a delete by a key that is new here is %q: %v", state, err)
		}
		if removal, err := client.RemoveProfile(w.ctx, ""); removal.State != api.Saved {
			t.Errorf("the profile's removal is %q: %v", removal.State, err)
		}
		if client.disk.SetFull(false); saysFull() {
			t.Error("the status still says full")
		}
	})
}

// A profile is shown only once it is on disk, or a restart could show an older one.
func TestAClientOnAFullDiskFindsPeopleThatItHasNotSeen(t *testing.T) {
	inWorld(t, 5, 100, func(t *testing.T, w *world) {
		client := w.addOutsider()
		must(w.peers[0].SetProfile(w.ctx, api.ProfileDraft{Username: "ana"}))
		time.Sleep(due)
		client.disk.SetFull(true)
		answer := must(client.People(w.ctx, api.Request{Query: "ana"}))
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
