package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
)

// The clock is right again at the next start, which is later than its wrong reading, so nothing shows that it was fast.
func TestKnownBugAPurgeByAClockThatWasPutRightTakesALaterPost(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		const ahead = 5 * time.Minute
		phone := w.phone()
		laptop := w.laptopOf(phone)
		w.save(laptop, api.Draft{Text: "tide"})
		w.restartOffline(phone, ahead)
		must(phone.DeletePosts(w.ctx, api.Purge{All: true}))
		time.Sleep(time.Minute)
		w.save(laptop, api.Draft{Text: "later"})
		time.Sleep(ahead)
		w.restartOffline(phone, 0)
		offline(phone, false)
		w.drain(phone)
		time.Sleep(due)
		w.expectShown("tide")
		knownbug.Always(t, func() error {
			if len(w.findAll(laptop, "later", 10)) == 0 {
				return errors.New("a purge has deleted a post that was saved a minute after it")
			}
			return nil
		})
	})
}
