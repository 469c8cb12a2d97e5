package standing

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// The first crowd's votes seat the second.
// With the few, who have heard of only the first, it looks like most of the network.
func TestNewcomersTellOfTheCrowdThatTheyHaveHelpedToSeat(t *testing.T) {
	for _, size := range []struct{ many, few, first, second int }{{9, 5, 10, 21}, {9, 5, 12, 24}} {
		for seed := range uint64(10) {
			t.Run(fmt.Sprint(size, seed), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, size.many+size.few, seed)
				many, few := slices.Clone(w.peers[:size.many]), slices.Clone(w.peers[size.many:])
				first := w.joinKnownTo(w.peers, size.first)
				w.census(few...)
				w.joinKnownTo(slices.Concat(many, first), size.second)
				w.census(many...)
				w.census(many...)
				w.cut(slices.Concat(few, first))
				w.run(90 * time.Second)
			})
		}
	}
}

// joinKnownTo starts a crowd of which only some peers have heard.
func (w *world) joinKnownTo(knowing []*peer, n int) []*peer {
	crowd := w.join(knowing[0], n)
	w.census(crowd...)
	for _, p := range slices.Concat(knowing, crowd) {
		w.admit(p, crowd...)
	}
	return crowd
}
