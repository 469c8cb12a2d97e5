package standing

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// expectOneSaves parts borrowers from some members for a while, and fails if both go on without the other.
func (w *world) expectOneSaves(borrowers, far []*peer) {
	w.t.Helper()
	for range 150 {
		w.run(time.Second)
		p, q := borrowers[0], far[0]
		if w.level(p) != CutOff && w.savesWithout(q, p) || w.level(q) != CutOff && w.savesWithout(p, q) {
			w.t.Fatalf("%v is %v, and %v is %v", p, w.level(p), q, w.level(q))
		}
	}
}

func TestSleepersThatReachOneLenderDoNotGoOnBesideTheRest(t *testing.T) {
	w := newWorld(t, 10, 1)
	sleepers, far := w.peers[:3], w.peers[4:]
	nap(sleepers, true)
	w.run(time.Minute)
	nap(sleepers, false)
	w.census(sleepers...) // on which they begin to borrow
	w.bridge(sleepers, far)
	w.run(Term) // that loan ends before they could re-form a set
	w.expectOneSaves(sleepers, far)

	w.heal()
	w.run(time.Minute)
	w.expectOneNetwork()
}

func TestGuestsThatReachFewHostsDoNotGoOnBesideTheRest(t *testing.T) {
	for _, c := range []struct{ guests, reached int }{{3, 1}, {7, 1}, {7, 2}, {12, 3}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w := newWorld(t, 7, 1)
			hosts, away := slices.Clone(w.peers[:4]), slices.Clone(w.peers[4:])
			nap(away, true)
			w.run(time.Minute)
			guests := w.join(hosts[0], c.guests)
			w.run(time.Minute)
			w.expect(Split, guests...)

			far := hosts[c.reached:]
			w.bridge(guests, slices.Concat(far, away))
			w.expectOneSaves(guests, far)
			nap(away, false)
			w.bridge(guests, slices.Concat(far, away)) // to the guests, the cut has moved
			w.expectOneSaves(guests, far)
		})
	}
}

// Their first loan is from before they have heard of the other two.
func TestNewcomersThatReachOneOfThreeAreNoOrphans(t *testing.T) {
	for _, crowd := range []int{7, 12} {
		t.Run(fmt.Sprint(crowd), func(t *testing.T) {
			w := newWorld(t, 3, 1)
			far := slices.Clone(w.peers[1:])
			newcomers := w.join(w.peers[0], crowd)
			w.census(newcomers...)
			w.bridge(newcomers, far)
			w.run(Term)
			w.expectOneSaves(newcomers, far)
		})
	}
}
