package standing

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// loseMost returns a network of 20 in which only some are left, and are cut off.
func loseMost(t *testing.T, left int) (w *world, survivors, dead []*peer) {
	w = newWorld(t, 20, 1)
	survivors, dead = w.peers[:left], w.peers[left:]
	nap(dead, true)
	w.run(time.Minute)
	w.expect(CutOff, survivors...)
	return w, survivors, dead
}

func TestAMinorityGoesOnOnceItIsTold(t *testing.T) {
	for _, left := range []int{1, 2, 3, 5, 10} {
		t.Run(fmt.Sprint(left), func(t *testing.T) {
			w, survivors, dead := loseMost(t, left)
			tell(survivors[:left/2], dead)
			w.run(2 * time.Minute)
			w.expect(CutOff, survivors...)
			w.expectBaseline(20, survivors...)

			w.restart(survivors[0])
			tell(survivors[left/2:], dead)
			w.run(30 * time.Second)
			w.expect(Whole, survivors...)
			w.expectBaseline(left, survivors...)

			nap(dead, false)
			w.run(time.Minute)
			w.expectOneNetwork()
		})
	}
}

// The dead may have helped the one that is out of reach to drop the survivors.
func TestAMinorityMustRetireEveryoneThatItMisses(t *testing.T) {
	w, survivors, dead := loseMost(t, 7)
	tell(survivors, dead[1:])
	w.run(2 * time.Minute)
	w.expect(CutOff, survivors...)
}

func TestAWordLapsesWhenItsMemberReturns(t *testing.T) {
	w, survivors, away := loseMost(t, 3)
	tell(survivors[:1], away)
	nap(away, false)
	w.run(time.Minute)

	w.cut(survivors)
	w.run(time.Minute)
	tell(survivors[1:2], away)
	w.run(time.Minute)
	w.expect(CutOff, survivors...)
}

func TestNoWordRetiresAMemberThatAnswers(t *testing.T) {
	w := newWorld(t, 9, 1)
	for range 30 {
		tell(w.peers[1:], w.peers[:1])
		w.run(time.Second)
		w.expectOneNetwork()
	}
}

func TestBorrowersWhoseLendersAreRetiredTakeABaseline(t *testing.T) {
	w, survivors, dead := loseMost(t, 4)
	makeReturning(survivors)
	tell(survivors, dead)
	w.run(time.Minute)
	w.expect(Whole, survivors...)
	w.expectBaseline(4, survivors...)
}

func TestOnlyOneOfAPairTakesTheOthersLeave(t *testing.T) {
	w := newWorld(t, 2, 1)
	first, second := w.peers[0], w.peers[1]
	for _, pair := range [][2]*peer{{first, second}, {second, first}} {
		pair[0].stopping = 1
		pair[1].TakeLeave(pair[0].self, w.now)
	}
	w.cut(slices.Clone(w.peers[:1]))
	w.run(time.Minute)
	w.expect(CutOff, first)
	w.expect(Whole, second)
}

func TestSurvivorsNeedNoWordOnAMemberThatTheyNeverKnew(t *testing.T) {
	w, survivors, dead := loseMost(t, 4)
	for _, p := range survivors[1:] {
		w.evict(p, dead[0])
		p.seats = slices.DeleteFunc(p.seats, func(st seat) bool { return st.ID == dead[0].self.ID })
	}
	makeReturning(survivors[1:])
	tell(survivors, dead)
	w.run(time.Minute)
	w.expect(Whole, survivors...)
}
