package standing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
)

// The sleeper wakes while its side is briefly too small, and the others' levels have yet to run out.
func TestASleeperThatReturnsToASplitStillCountsForItsSide(t *testing.T) {
	for _, sleep := range []time.Duration{25 * time.Second, 2 * time.Minute} {
		t.Run(fmt.Sprint("after ", sleep), func(t *testing.T) {
			w := newWorld(t, 20, 1)
			side := w.peers[:12]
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
			nap(side[11:], true)
			w.run(2 * time.Minute)
			w.expect(Split, side[:11]...)
			w.expectBaseline(20, side[:11]...)
		})
	}
}

func TestASleeperBorrowsFromASplitWhoseBaselineHasChanged(t *testing.T) {
	w := newWorld(t, 20, 1)
	sleeper, side, lost := w.peers[:1], w.peers[1:9], w.peers[16:]
	nap(sleeper, true)
	nap(lost, true)
	w.run(2 * time.Minute)
	w.expectBaseline(15, side...)
	w.cut(w.peers[:9])
	w.run(time.Minute)

	nap(sleeper, false)
	w.run(time.Minute)
	w.expect(Split, w.peers[:9]...)
}

// A cut along a large ring leaves the peers at its edge Split, and those behind them Whole.
func TestAPeerAtTheEdgeOfACutDoesNotBorrowFromThoseBehindIt(t *testing.T) {
	w := newWorld(t, 30, 1)
	edge, beyond := w.ring[14], w.ring[:14]
	edge.Follow(ring.Arc{From: w.ring[0].self.Pos - 1, To: w.ring[29].self.Pos}, func(yield func(Member) bool) {
		for _, p := range w.ring {
			if !yield(p.self) {
				return
			}
		}
	}, w.now)

	for range 5 * Term / round {
		w.skip(round)
		c := edge.Begin(nil, 0, w.now, w.rng)
		for wave := c.Next(); len(wave) > 0; wave = c.Next() {
			for _, to := range wave {
				if !slices.Contains(beyond, w.byID[to.ID]) {
					c.Hear(to, Vote{Seat: Seated, Level: Whole, Seconds: uint8(Term / time.Second)})
				}
			}
		}
		edge.Conclude(c, w.now)
		w.expect(Split, edge)
	}
}

// The others seat the returners before those take a census, so none is refused.
func TestPeersThatReturnTogetherToNewMachinesBorrow(t *testing.T) {
	for returners := 1; returners <= 3; returners++ {
		t.Run(fmt.Sprint(returners), func(t *testing.T) {
			w := newWorld(t, 12, 1)
			back, old := w.peers[:returners], w.peers[returners:12]
			oneByOne := func(peers []*peer) {
				for p := range slices.Chunk(peers, 1) {
					nap(p, true)
					w.run(time.Minute)
				}
			}
			oneByOne(back)
			fresh := w.join(old[0], 7)
			w.run(time.Minute)
			oneByOne(old)
			w.expectBaseline(7, fresh...)

			nap(back, false)
			for _, p := range slices.Concat(back, fresh) {
				w.admit(p, slices.Concat(back, fresh)...)
			}
			for _, p := range fresh {
				for _, q := range back {
					p.enter(p.find(q.self), w.now)
				}
			}
			w.run(time.Minute)
			w.expect(Whole, slices.Concat(back, fresh)...)
		})
	}
}
