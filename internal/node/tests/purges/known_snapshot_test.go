package purges_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// The cancel was made offline, so only the disk that was rolled back knew of it.
func TestKnownBugASnapshotResumesACancelledPurge(t *testing.T) {
	InWorld(t, 5, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		post := w.Save(phone, api.Draft{Text: "tide"})
		Offline(phone, true)
		Must(phone.DeletePosts(w.Ctx, api.Purge{All: true}))
		snapshot := phone.Disk.Snapshot()
		Must(phone.Cancel(w.Ctx, Must(phone.Pending(w.Ctx))[0].ID))
		Offline(phone, false)
		time.Sleep(time.Minute)
		w.ExpectShown("tide", post)

		w.Kill(phone)
		phone.Disk = snapshot
		w.Start(phone)
		time.Sleep(time.Minute)
		knownbug.Always(t, func() error {
			if len(w.FindAll(w.Peers[0], "tide", api.DefaultLimit)) == 0 {
				return errors.New("a purge that was cancelled has deleted a saved post")
			}
			return nil
		})
	})
}
