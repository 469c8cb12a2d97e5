package cuts_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// The first stops of a whole network look the same, so the baseline does not follow them below half.
func TestKnownBugStoppingTwelveOfFifteenLeavesTheRestCutOff(t *testing.T) {
	InWorld(t, 15, 100, func(t *testing.T, w *World) {
		time.Sleep(time.Minute)
		shutDown(w, w.Peers[4:], false)
		time.Sleep(20 * time.Second)
		shutDown(w, w.Peers[3:4], false)
		time.Sleep(3 * time.Minute)
		knownbug.Always(t, func() error {
			if w.Peers[0].Client().Overlay.Standing().Level == standing.CutOff {
				return errors.New("three minutes after the last clean stop, the rest save nothing")
			}
			return nil
		})
	})
}
