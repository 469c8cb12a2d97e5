package purges_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// withASnapshotOfAPurge runs a test on a phone that has lost its link just as its purge began, with one saved post.
func withASnapshotOfAPurge(
	t *testing.T, leave bool, test func(w *World, phone *Peer, post api.Receipt, rollBack func()),
) {
	InWorld(t, 5, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		post := w.Save(phone, api.Draft{Text: "tide"})
		phone.Disk.SetSyncDelay(400 * time.Millisecond) // the order takes one sync, and its beginning the next
		time.AfterFunc(750*time.Millisecond, func() { Offline(phone, true) })
		Must(phone.DeletePosts(w.Ctx, api.Purge{All: true, Leave: leave}))
		phone.Disk.SetSyncDelay(0)
		snapshot := phone.Disk.Snapshot()
		test(w, phone, post, func() {
			w.Kill(phone)
			phone.Disk = snapshot
			Offline(phone, false)
			w.Start(phone)
			time.Sleep(time.Minute)
		})
	})
}

func TestASnapshotHoldsAPurgeThatWasCancelled(t *testing.T) {
	for name, leave := range map[string]bool{"all posts": false, "leaving, and a restart before it is told": true} {
		t.Run(name, func(t *testing.T) {
			withASnapshotOfAPurge(t, leave, func(w *World, phone *Peer, post api.Receipt, rollBack func()) {
				if Must(phone.Cancel(w.Ctx, Must(phone.Pending(w.Ctx))[0].ID)); leave {
					w.RestartOffline(phone, 0)
				}
				Offline(phone, false)
				time.Sleep(time.Minute)
				w.ExpectShown("tide", post)

				rollBack()
				w.ExpectShown("tide", post)

				Offline(phone, true)
				Must(phone.Confirm(w.Ctx, w.ExpectHeld(phone, api.ByCopy)[0].ID))
				w.Restart(phone)
				Offline(phone, false)
				time.Sleep(time.Minute)
				w.ExpectShown("tide")
			})
		})
	}
}

func TestASnapshotRunsNoPurgeThatWasOrderedOffline(t *testing.T) {
	InWorld(t, 5, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		post := w.Save(phone, api.Draft{Text: "tide"})
		Offline(phone, true)
		held := Must(phone.DeletePosts(w.Ctx, api.Purge{All: true})).Question
		snapshot := phone.Disk.Snapshot()
		Must(phone.Cancel(w.Ctx, held))
		w.Kill(phone)
		phone.Disk = snapshot
		Offline(phone, false)
		w.Start(phone)
		time.Sleep(time.Minute)
		w.ExpectHeld(phone, api.ByOffline)
		w.ExpectShown("tide", post)
	})
}

// Nothing left the phone between the snapshot and its return, so it sees what it does in the next test.
func TestKnownBugASnapshotResumesAPurgeWhoseCancelNobodyHeard(t *testing.T) {
	withASnapshotOfAPurge(t, false, func(w *World, phone *Peer, _ api.Receipt, rollBack func()) {
		Must(phone.Cancel(w.Ctx, Must(phone.Pending(w.Ctx))[0].ID))
		rollBack()
		knownbug.Always(w.T, func() error {
			if len(w.FindAll(w.Peers[0], "tide", api.DefaultLimit)) == 0 {
				return errors.New("a purge that was cancelled has deleted a saved post")
			}
			return nil
		})
	})
}

func TestAPurgeThatWasNeverCancelledGoesOnFromTheSameDisk(t *testing.T) {
	withASnapshotOfAPurge(t, false, func(w *World, _ *Peer, _ api.Receipt, rollBack func()) {
		rollBack()
		w.ExpectShown("tide")
	})
}
