package standing

import (
	"errors"
	"slices"
	"testing"

	"github.com/murmur-search/murmur/internal/knownbug"
)

// Returners borrow, and so do not say how many members they list. Those who missed the newcomers are then whole on their votes.
func TestKnownBugReturnersHideThatTheNetworkHasDoubled(t *testing.T) {
	w := newWorld(t, 25, 1)
	seaters, returners, behind := w.peers[:7], w.peers[7:18], w.peers[18:25]
	w.skip(Term)
	w.census(slices.Concat(seaters, behind)...)
	for _, p := range slices.Concat(seaters, behind) {
		w.evict(p, returners...)
	}
	w.census(returners...)
	for _, p := range slices.Concat(seaters, behind) {
		w.admit(p, returners...)
	}

	w.cut(behind)
	newcomers := w.join(seaters[0], 25)
	for _, p := range slices.Concat(seaters, returners, newcomers) {
		w.admit(p, newcomers...)
	}
	for range 10 {
		w.census(slices.Concat(seaters, newcomers)...)
	}

	w.cut(slices.Concat(returners, behind))
	w.skip(Term)
	for range 3 {
		w.census(slices.Concat(behind, seaters, newcomers)...)
	}
	knownbug.Always(t, func() error {
		if w.level(behind[0]) == Whole && w.level(seaters[0]) != CutOff {
			return errors.New("one side of a cut is whole, and the other has a level")
		}
		return nil
	})
}
