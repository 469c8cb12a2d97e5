package cuts_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// The sleepers have been dropped and only borrow, so the crash takes half of the baseline.
func TestKnownBugAThirdThatCrashesAsSleepersWakeCutsOffTheRest(t *testing.T) {
	InWorld(t, 9, 100, func(t *testing.T, w *World) {
		for _, state := range []simnet.State{simnet.Asleep, simnet.Awake} {
			time.Sleep(45 * time.Second)
			for _, p := range w.Peers[3:6] {
				p.Host.SetState(state)
			}
		}
		time.Sleep(100 * time.Millisecond)
		for _, p := range w.Peers[6:] {
			w.Kill(p)
		}
		time.Sleep(2 * time.Minute)
		knownbug.Always(t, func() error {
			if w.Peers[0].Client().Overlay.Standing().Level == standing.CutOff {
				return errors.New("six of nine run, and are cut off")
			}
			return nil
		})

		w.Start(w.Peers[6])
		w.Eventually("one return mends it", func() bool {
			return w.Peers[0].Client().Overlay.Standing().Level != standing.CutOff
		})
	})
}
