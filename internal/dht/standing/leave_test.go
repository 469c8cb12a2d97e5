package standing

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

// move has a peer resign and come straight back in a new place, as one that the others have evicted.
func (w *world) move(p *peer) {
	nap([]*peer{p}, true)
	w.peers = slices.DeleteFunc(w.peers, func(q *peer) bool { return q == p })
	for _, q := range w.peers {
		w.evict(q, p)
	}
	makeReturning(w.join(w.peers[0], 1))
}

func makeReturning(peers []*peer) {
	for _, p := range peers {
		p.enrolled, p.newcomer, p.returning = 0, false, true
	}
}

// askHastily gathers the votes of a census that ends as soon as the overlay's may. The latest joiners answer first.
func (w *world) askHastily(p *peer, first ...peerid.Peer) *Census {
	c := p.Begin(first, 0, w.now, w.rng)
	over := func() bool { return c.Decided() && !c.Hopeful() }
	for !over() && len(c.Next()) > 0 {
		for _, q := range slices.Backward(w.peers) {
			if q != p && !over() {
				c.Hear(q.self.Peer, q.Vote(p.self, c.Motions, w.now))
			}
		}
	}
	return c
}

func (w *world) hastyCensus(peers ...*peer) {
	for _, p := range peers {
		w.conclude(p, w.askHastily(p))
	}
}

// Four votes of six make a peer Whole, but not if one is a returning peer's.
func TestReturningPeersDoNotKeepEachOtherFromEnrolling(t *testing.T) {
	for size := 4; size < 10; size++ {
		w := newWorld(t, size, 1)
		makeReturning(w.peers[size-2:])
		w.hastyCensus(w.peers[size-2:]...)
		w.expectOneNetwork()
	}
}

// The partners of a large table's pulls are more than its level needs.
func TestABorrowerEnrolsThoughItsLevelNeedsOnlySomeOfThoseAsked(t *testing.T) {
	w := grownWorld(t, 100)
	p := w.peers[0]
	var partners []peerid.Peer
	for _, q := range w.peers[1 : usualLead+3] {
		partners = append(partners, q.self.Peer)
	}
	makeReturning(w.peers[:1])
	w.conclude(p, w.askHastily(p, partners...))
	w.expectOneNetwork()
}

func TestTheLastLenderStaysUntilOthersHaveEnrolled(t *testing.T) {
	w := newWorld(t, 5, 1)
	last, borrowers := w.peers[0], w.peers[1:]
	makeReturning(borrowers)
	for w.hastyCensus(last); !last.MayLeave(w.now.Elapsed); w.hastyCensus(last) {
		if len(borrowers) == 0 {
			t.Fatal("all have enrolled, and it may not leave")
		}
		w.hastyCensus(borrowers[len(borrowers)-1])
		borrowers = borrowers[:len(borrowers)-1]
	}
	w.move(last)
	w.run(time.Minute)
	w.expectOneNetwork()
}

// A voter that doubts a forwarded vote may be cut off, and would stay so without the mover's.
func TestAPeerKeepsItsPlaceWhileAVoterIsNotWhole(t *testing.T) {
	w := newWorld(t, 3, 1)
	mover, voter := w.peers[0], w.peers[1]
	nap(w.peers[2:], true)
	voter.Lapse()
	if w.census(mover); w.level(mover) != Whole || mover.MayLeave(w.now.Elapsed) {
		t.Fatalf("%v is %v, and may leave a voter that has nothing to lend", mover, w.level(mover))
	}
	if w.census(voter, mover); !mover.MayLeave(w.now.Elapsed) {
		t.Fatalf("%v may not leave", mover)
	}
}
