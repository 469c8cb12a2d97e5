package standing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/long"
)

// The first crowd's votes seat the second.
// With the few, who have heard of only the first, it looks like most of the network.
func TestNewcomersTellOfTheCrowdThatTheyHaveHelpedToSeat(t *testing.T) {
	long.Test(t)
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

// rounds has some peers ask all their voters for a while, and leaves all tables as they are.
func (w *world) rounds(d time.Duration, peers ...*peer) {
	for range d / briskRound {
		w.skip(briskRound)
		for _, p := range peers {
			w.conclude(p, w.askUntil(p, func(*Census) bool { return false }))
		}
	}
}

// The first crowd helps the many to drop the second, of which it has not heard. One member misses that.
func TestNewcomersThatHaveHelpedToDropACrowdMakeNoSideWithIt(t *testing.T) {
	for _, meet := range []bool{false, true} {
		t.Run(fmt.Sprint("the crowds meet: ", meet), func(t *testing.T) {
			w := newWorld(t, 12, 1)
			old := slices.Clone(w.peers)
			many, sleeper := old[:11], old[11]
			first := w.joinKnownTo(old, 9)
			second := w.joinKnownTo(old, 10)
			w.rounds(2*Term, old...)
			w.rounds(round, first...)
			w.expectBaseline(31, old...)

			w.cut(second, []*peer{sleeper})
			for _, p := range many {
				w.evict(p, second...)
			}
			w.rounds(2*Term, many...)
			w.expectBaseline(21, many...)

			w.cut(many)
			for _, p := range first {
				w.admit(p, second[:btoi(meet)*len(second)]...)
			}
			w.rounds(2*Term, slices.Concat(first, second, old)...)
			w.expect(Split, many...)
			w.expect(CutOff, sleeper)
		})
	}
}

// The few hear only that the many list more members. Each part then has a majority of what it has seated.
func TestTwoPartsThatSeatDifferentCrowdsAreNotBothSplit(t *testing.T) {
	w := newWorld(t, 13, 1)
	many, few := slices.Clone(w.peers[:9]), slices.Clone(w.peers[9:])
	first := w.joinKnownTo(many, 6)
	w.rounds(round, many...)
	w.joinKnownTo(slices.Concat(few, many), 8)
	w.rounds(round, few...)
	w.expectBaseline(19, many...)
	w.expectBaseline(21, few...)

	w.cut(slices.Concat(many, first))
	w.rounds(2*Term, w.peers...)
	w.expect(Split, many...)
	w.expect(CutOff, few...)
}
