package writes_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestKnownBugAnOfflinePostIsHeldForAnEarlierPurge(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		w.Purge(w.LaptopOf(phone), api.Purge{All: true})
		time.Sleep(10 * time.Minute)
		Offline(phone, true)
		w.Pend(phone, api.Draft{Text: "afresh"})
		time.Sleep(time.Minute)
		Offline(phone, false)
		time.Sleep(time.Minute)
		knownbug.Always(t, func() error {
			if pending := Must(phone.Pending(w.Ctx)); len(pending) == 1 && pending[0].Held == api.ByPurge {
				return errors.New("a post is held for a purge that had ended ten minutes before it")
			}
			return nil
		})
	})
}
