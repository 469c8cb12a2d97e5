package writes_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// An import asks the network what was deleted, and this delete has not left its device.
// The record is the very one that another post of that second would be, so the phone cannot delete it either.
func TestKnownBugAnImportMissesADeleteThatIsPendingElsewhere(t *testing.T) {
	InWorld(t, 5, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		at := time.Now().Add(-time.Hour).Truncate(time.Second)
		post := w.Save(laptop, api.Draft{Text: "regret", Time: at})
		Offline(phone, true)
		Must(phone.Delete(w.Ctx, post.ID, ""))
		edit := w.Save(laptop, api.Draft{Text: "regret, edited", Time: at, UnlessDeleted: true})
		if unrelated := w.Save(w.LaptopOf(laptop), api.Draft{Text: "regret, edited", Time: at}); unrelated.ID != edit.ID {
			t.Fatal("the two can be told apart")
		}
		Offline(phone, false)
		w.Drain(phone)
		time.Sleep(Due)
		knownbug.Always(t, func() error {
			if found := w.FindAll(w.Peers[0], "regret", api.DefaultLimit); len(found) > 0 && !slices.Contains(found, post.ID) {
				return errors.New("another version of a deleted post is public")
			}
			return nil
		})
	})
}
