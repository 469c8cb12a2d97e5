package cuts_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestKnownBugABriefVisitCutsOffThreeOfFive(t *testing.T) {
	InWorld(t, 5, 100, func(t *testing.T, w *World) {
		level := func() standing.Level { return w.Peers[0].Client().Overlay.Standing().Level }
		time.Sleep(time.Minute)
		w.Kill(w.Peers[3])
		w.Kill(w.Peers[4])
		if time.Sleep(30 * time.Second); level() != standing.Whole {
			t.Fatal("three of five are not whole")
		}
		visitor := w.Add()
		time.Sleep(10 * time.Second)
		shutDown(w, []*Peer{visitor}, false)
		time.Sleep(2 * time.Minute)
		knownbug.Always(t, func() error {
			if level() == standing.CutOff {
				return errors.New("two minutes after a newcomer's clean stop, the rest save nothing")
			}
			return nil
		})
	})
}
