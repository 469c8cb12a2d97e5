package standing

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/long"
)

// A split side seats and drops nobody, so newcomers do not make up for those who leave.
func TestKnownBugDeparturesCostASplitSideItsMajorityForGood(t *testing.T) {
	w := newWorld(t, 50, 1)
	lost, leaving, staying := w.peers[:21], w.peers[21:26], slices.Clone(w.peers[26:])
	nap(lost, true)
	w.run(time.Minute)
	w.expect(Split, staying...)
	for i := range leaving {
		w.join(staying[0], 1)
		w.run(time.Minute)
		nap(leaving[i:][:1], true)
	}
	w.skip(LostAfter)
	w.run(time.Minute)
	knownbug.Always(t, func() error {
		if w.level(staying[0]) == CutOff {
			return errors.New("a day later the rest are cut off, though as many have joined as left")
		}
		return nil
	})
	tell(w.peers[26:], w.peers[:26])
	w.run(2 * time.Minute)
	w.expect(Whole, staying...)
}

// Here the lost and those who leave have only gone beyond a cut. The rest hear just the same: nothing.
func TestThoseWhoLeaveASplitSideCanBeWholeWithTheLost(t *testing.T) {
	long.Test(t)
	w := newWorld(t, 50, 1)
	old := slices.Clone(w.peers)
	for beyond := 21; beyond <= 26; beyond++ {
		w.cut(old[:beyond])
		w.run(time.Minute)
	}
	w.join(old[49], 5)
	w.skip(LostAfter)
	w.run(2 * time.Minute)
	w.expect(Whole, old[:26]...)
	w.expect(CutOff, old[26:]...)
}
