package purges_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// backdateAfterAPurge has a phone that stays online make a backdated post, long after another device's purge.
func backdateAfterAPurge(w *World, delay time.Duration) error {
	phone := w.Phone()
	w.Purge(w.LaptopOf(phone), api.Purge{All: true})
	phone.Host.SetLink(simnet.Link{Delay: delay})
	time.Sleep(10 * time.Minute)
	post := Must(phone.Publish(w.Ctx, api.Draft{Text: "ferry", Time: time.Now().Add(-48 * time.Hour)}))
	time.Sleep(3 * time.Minute)
	if post = Must(phone.Receipt(w.Ctx, post.ID)); post.State != api.Saved {
		return fmt.Errorf("the post is %s, and held as %q", post.State, post.Held)
	}
	return nil
}

func TestABackdatedPostPassesAnEndedPurgeOnANearLink(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) { Must(0, backdateAfterAPurge(w, 50*time.Millisecond)) })
}

func TestKnownBugABackdatedPostOnAFarLinkIsHeldForAnEndedPurge(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		knownbug.Always(t, func() error { return backdateAfterAPurge(w, 600*time.Millisecond) })
	})
}
