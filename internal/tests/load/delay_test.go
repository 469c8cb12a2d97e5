package load_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// purgeOnALongerLink purges 100 posts from a phone whose idle link has a delay of 50 ms, which is 20 s of work.
// A phone that restarts on that link has never known a shorter one.
func purgeOnALongerLink(w *World, restarts bool) error {
	laptop := w.Phone()
	phone := w.LaptopOf(laptop)
	w.SaveAll(laptop, 100, "ferry")
	phone.Host.SetLink(simnet.Link{Delay: 50 * time.Millisecond})
	if restarts {
		w.Restart(phone)
	}
	time.Sleep(Due)
	Must(phone.DeletePosts(w.Ctx, api.Purge{All: true}))
	time.Sleep(time.Minute)
	if pending := Must(phone.Pending(w.Ctx)); len(pending) > 0 {
		return fmt.Errorf("after a minute %d of 100 posts are deleted", pending[0].Deleted)
	}
	return nil
}

func TestWritesKeepTheirPaceOnALinkThatWasAlwaysLong(t *testing.T) {
	InWorld(t, 6, 1000, func(_ *testing.T, w *World) { Must(0, purgeOnALongerLink(w, true)) })
}

func TestAPurgeKeepsItsPaceAfterALinksDelayRises(t *testing.T) {
	InWorld(t, 6, 1000, func(_ *testing.T, w *World) { Must(0, purgeOnALongerLink(w, false)) })
}
