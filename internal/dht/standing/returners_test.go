package standing

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// Returners borrow, and may be the only voters to know of newcomers that the asker has missed.
func TestReturnersDoNotHideThatTheNetworkHasDoubled(t *testing.T) {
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
	if w.level(behind[0]) != CutOff && w.level(seaters[0]) != CutOff {
		t.Error("both sides of a cut have a level")
	}
}

// A side's records can come back together, before some of their owners have heard of the heal.
func TestAPeerThatIsReadmittedUnawaresHasABreak(t *testing.T) {
	w := newWorld(t, 9, 1)
	most, few := w.peers[:5], w.peers[5:]
	w.cut(few)
	w.run(time.Minute)
	expectBreaks := w.watchBreaks()

	w.heal()
	for _, p := range few {
		p.evicted = false
	}
	for _, p := range most {
		w.admit(p, few...)
	}
	w.census(most...)
	w.census(few[0])
	w.expect(Whole, few[0])
	expectBreaks(few[0])
}

func expectWholeAfterWaking(w *world, sleepers, dead []*peer) {
	w.t.Helper()
	nap(dead, true)
	w.run(2 * round)
	nap(sleepers, false)
	w.run(3 * time.Minute)
	for _, p := range w.peers {
		if !p.asleep && (w.level(p) != Whole || p.Borrows()) {
			w.t.Fatalf("%v is %v", p, w.level(p))
		}
	}
}

// Those who stayed are just Whole. With all returners seated, their own votes would be under half.
func TestReturnersDoNotCutOffANetworkThatHasLostMembersMeanwhile(t *testing.T) {
	for _, c := range []struct{ members, sleepers, dead int }{{7, 2, 2}, {8, 3, 2}, {11, 3, 3}} {
		for seed := range uint64(8) {
			t.Run(fmt.Sprint(c, seed), func(t *testing.T) {
				w := newWorld(t, c.members, seed)
				sleepers, dead := w.peers[:c.sleepers], w.peers[c.sleepers:c.sleepers+c.dead]
				nap(sleepers, true)
				w.run(2 * time.Minute)
				w.expectBaseline(c.members-c.sleepers, dead...)
				expectWholeAfterWaking(w, sleepers, dead)
			})
		}
	}
}

// The survivor has had no votes to strike the sleepers, and is Whole again on theirs.
func TestSleepersKeepTheirBaselineWhileALenderRestsOnIt(t *testing.T) {
	for _, c := range []struct{ members, sleepers int }{{3, 1}, {5, 2}} {
		for seed := range uint64(8) {
			t.Run(fmt.Sprint(c, seed), func(t *testing.T) {
				w := newWorld(t, c.members, seed)
				sleepers, dead := w.peers[:c.sleepers], w.peers[c.sleepers:2*c.sleepers]
				nap(sleepers, true)
				w.skip(silence)
				for _, p := range w.peers[c.sleepers:] {
					w.evict(p, sleepers...)
				}
				w.run(time.Minute)
				expectWholeAfterWaking(w, sleepers, dead)
			})
		}
	}
}
