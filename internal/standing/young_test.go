package standing

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestAYoungNetworkGoesOnWithoutItsFirstMembers(t *testing.T) {
	for _, c := range []struct{ size, lost int }{{3, 1}, {5, 1}, {5, 2}, {20, 1}, {20, 4}} {
		for age := 2 * time.Second; age < 20*time.Second; age += time.Second {
			t.Run(fmt.Sprint(c.lost, " of ", c.size, " after ", age), func(t *testing.T) {
				t.Parallel()
				w := foundWorld(t, c.size, uint64(age))
				w.run(age)
				nap(w.peers[:c.lost], true)
				w.run(time.Minute)
				w.expect(Whole, w.peers[c.lost:]...)
			})
		}
	}
}

func TestACrowdOfNewcomersDoesNotOutvoteThoseWhoNeverHeardOfIt(t *testing.T) {
	w := newWorld(t, 5, 1)
	rest := slices.Clone(w.peers[1:])
	w.cut(rest)
	crowd := w.join(w.peers[0], 15)
	w.census(crowd...)
	w.expect(Whole, crowd...)

	w.run(2 * time.Minute)
	w.expect(CutOff, crowd...)
	w.expect(Whole, rest...)
}
