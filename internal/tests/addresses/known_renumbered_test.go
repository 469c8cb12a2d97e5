package addresses_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestKnownBugANetworkStaysApartIfEveryAddressChanges(t *testing.T) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		foundIn(w, "198.20", 3)
		posts := w.SavePosts(1)
		for i, p := range w.Peers {
			w.Kill(p)
			p.Host = Must(w.Net.AddAt(newSubnet(i), HomeLink))
		}
		w.RestartWith(w.Peers, 0, nil)
		knownbug.Always(t, func() error {
			if !w.NeverWrong(3*time.Minute, w.Peers, posts) {
				return errors.New("answers are flagged three minutes after all have started")
			}
			return nil
		})
		for _, p := range w.Peers[1:] {
			w.Restart(p) // with the founder's new address as its seed
		}
		awaitWhole(w, posts)
	})
}
