package standing

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// The sleepers have given up their baselines to borrow a level, and have yet to enrol.
func TestKnownBugCrashesJustAfterSleepersReturnCutOffThreeOfFive(t *testing.T) {
	isCutOff := func(after time.Duration) bool {
		w := newWorld(t, 5, 0)
		sleepers, dead, stayer := w.peers[:2], w.peers[2:4], w.peers[4]
		nap(sleepers, true)
		w.run(2 * time.Minute)
		nap(sleepers, false)
		w.run(after)
		nap(dead, true)
		w.run(3 * time.Minute)
		return w.level(stayer) == CutOff
	}
	if isCutOff(0) || isCutOff(time.Minute) {
		t.Fatal("the same crashes cut the rest off before the return, or well after it")
	}
	knownbug.Always(t, func() error {
		for after := time.Second; after < 10*time.Second; after += time.Second {
			if isCutOff(after) {
				return errors.New("three members of five are cut off")
			}
		}
		return nil
	})
}
