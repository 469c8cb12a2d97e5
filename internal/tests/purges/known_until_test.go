package purges_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// The until also names the purge, so a caller that polls needs it to stay.
func TestKnownBugAConfirmedPurgeReportsTheUntilOfItsFirstRequest(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		Offline(phone, true)
		time.Sleep(Due)
		held := Must(phone.DeletePosts(w.Ctx, api.Purge{All: true}))
		time.Sleep(time.Minute)
		post := w.Save(laptop, api.Draft{Text: "picnic"})
		Offline(phone, false)
		time.Sleep(time.Minute)
		Must(phone.Confirm(w.Ctx, held.Question))
		ended := w.Purge(phone, api.Purge{All: true, Until: held.Until})
		w.ExpectShown("picnic")
		knownbug.Always(t, func() error {
			if ended.Until.Before(post.Time) {
				return errors.New("it has deleted a post that is later than its until")
			}
			return nil
		})
	})
}
