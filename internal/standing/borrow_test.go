package standing

import (
	"fmt"
	"testing"
	"time"
)

// The sleeper wakes while its side is briefly too small, and the others' levels have yet to run out.
func TestASleeperThatReturnsToASplitStillCountsForItsSide(t *testing.T) {
	for _, sleep := range []time.Duration{25 * time.Second, 2 * time.Minute} {
		t.Run(fmt.Sprint("after ", sleep), func(t *testing.T) {
			w := newWorld(t, 20, 1)
			side := w.peers[:9]
			sleeper, stalled := side[:1], side[1:3]
			w.cut(side)
			w.run(time.Minute)
			nap(sleeper, true)
			w.run(sleep)
			w.expect(Split, side[1:]...)

			nap(stalled, true)
			nap(sleeper, false)
			w.census(sleeper...)
			nap(stalled, false)
			nap(side[8:], true)
			w.run(2 * time.Minute)
			w.expect(Split, side[:8]...)
			w.expectBaseline(20, side[:8]...)
		})
	}
}

func TestASleeperBorrowsFromASplitWhoseBaselineHasChanged(t *testing.T) {
	w := newWorld(t, 20, 1)
	sleeper, side, lost := w.peers[:1], w.peers[1:7], w.peers[16:]
	nap(sleeper, true)
	nap(lost, true)
	w.run(2 * time.Minute)
	w.expectBaseline(15, side...)
	w.cut(w.peers[:7])
	w.run(time.Minute)

	nap(sleeper, false)
	w.run(time.Minute)
	w.expect(Split, w.peers[:7]...)
}
