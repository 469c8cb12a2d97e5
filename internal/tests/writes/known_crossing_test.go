package writes_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// The edit has gone out, and only its app could sign a version that displaces it.
func TestKnownBugAnAppsEditThatWasGivenUpShowsIfARenameWins(t *testing.T) {
	changes := []api.ProfileChange{{Remove: true}, {Bio: new("wades")}, {Username: new("stork")}}
	crossAppsChanges(t, changes, func(w *World, devices []*Peer, key string) {
		Offline(devices[1], true)
		Offline(devices[2], true)
		w.Drain(devices[0])
		Offline(devices[1], false)
		held := w.ExpectHeld(devices[1], api.ByProfile)[0]
		if _, err := devices[1].Cancel(w.Ctx, held.ID); !errors.Is(err, api.ErrConflict) {
			w.T.Errorf("the cancel does not say that the edit had gone out: %v", err)
		}
		Offline(devices[2], false)
		time.Sleep(time.Minute)
		knownbug.Always(w.T, func() error {
			if shown := Must(w.Peers[1].Profile(w.Ctx, key)).Results; len(shown) > 0 && shown[0].Bio == "wades" {
				return errors.New("the bio shows")
			}
			return nil
		})
	})
}
