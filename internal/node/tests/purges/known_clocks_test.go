package purges_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// The clock is right again at the next start, which is later than its wrong reading, so nothing shows that it was fast.
func TestKnownBugAPurgeByAClockThatWasPutRightTakesALaterPost(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		const ahead = 5 * time.Minute
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		w.Save(laptop, api.Draft{Text: "tide"})
		w.RestartOffline(phone, ahead)
		Must(phone.DeletePosts(w.Ctx, api.Purge{All: true}))
		time.Sleep(time.Minute)
		w.Save(laptop, api.Draft{Text: "later"})
		time.Sleep(ahead)
		w.RestartOffline(phone, 0)
		Offline(phone, false)
		w.Drain(phone)
		time.Sleep(Due)
		w.ExpectShown("tide")
		knownbug.Always(t, func() error {
			if len(w.FindAll(laptop, "later", 10)) == 0 {
				return errors.New("a purge has deleted a post that was saved a minute after it")
			}
			return nil
		})
	})
}
