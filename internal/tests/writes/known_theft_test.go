package writes_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// Leaving is all that its owner can do.
func TestKnownBugAThiefGoesOnPostingAsAnIdentityThatHasLeft(t *testing.T) {
	InWorld(t, 5, 100, func(t *testing.T, w *World) {
		owner := w.Phone()
		w.Save(owner, api.Draft{Text: "calm"})
		thief := w.LaptopOf(owner)
		w.Purge(owner, api.Purge{All: true, Leave: true})
		time.Sleep(time.Minute)
		knownbug.Always(t, func() error {
			_, _ = thief.Publish(w.Ctx, api.Draft{Text: "storm"}) // a refusal would be the cure
			if time.Sleep(Due); len(w.FindAll(w.Peers[0], "storm", api.DefaultLimit)) > 0 {
				return errors.New("the thief's post shows")
			}
			return nil
		})
	})
}
