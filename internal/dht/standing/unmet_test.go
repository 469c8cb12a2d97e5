package standing

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

// Most of those who have met the crowd die. The unaware would be most of what is left of their own list.
func TestARetirementWaitsForACrowdThatOthersMayHaveSeated(t *testing.T) {
	w := newWorld(t, 20, 1)
	old := slices.Clone(w.peers)
	unaware, aware, dead := old[:7], old[7:11], old[11:]
	crowd := w.joinKnownTo(old[7:], 9)
	w.rounds(2*Term, slices.Concat(old, crowd)...)
	w.expectBaseline(29, aware...)

	nap(dead, true)
	survivors := slices.Concat(crowd, aware, unaware)
	w.skip(Term)
	tell(survivors, dead)
	w.census(survivors...)
	w.cut(unaware)
	w.rounds(2*Term, survivors...)
	w.expect(Whole, aware...)
	w.expect(CutOff, unaware...)

	w.heal()
	w.run(time.Minute)
	w.expect(Whole, survivors...)
	w.expectBaseline(20, survivors...)
}

func TestTwoWhoInventAMemberHoldUpNoRetirementInASplit(t *testing.T) {
	w := newWorld(t, 12, 1)
	survivors, dead := w.peers[:7], w.peers[7:]
	nap(dead, true)
	w.run(time.Minute)
	tell(survivors, dead)
	words := map[peerid.ID]Word{}
	for i, p := range survivors[1:] {
		word := p.Word(w.now)
		if i < 2 {
			word.Expects = append(word.Expects, move(enter, 0), move(enter, 0))
		}
		words[p.self.ID] = word
	}
	if got := survivors[0].Retire(words, w.now); len(got) != len(dead) {
		t.Errorf("it retires %d of %d", len(got), len(dead))
	}
}

// The same happens if the dead are dropped by a vote.
func TestDroppingTheWitnessesOfACrowdMakesNoMajorityWithoutIt(t *testing.T) {
	w := newWorld(t, 20, 1)
	old := slices.Clone(w.peers)
	unaware, aware, dead := old[:7], old[7:13], old[13:]
	crowd := w.joinKnownTo(old[7:], 4)
	w.rounds(2*Term, slices.Concat(old, crowd)...)
	w.expectBaseline(24, aware...)

	nap(dead, true)
	survivors := slices.Concat(crowd, aware, unaware)
	for _, p := range survivors {
		w.evict(p, dead...)
	}
	w.rounds(3*Term, survivors...)
	w.expectBaseline(13, unaware...)
	w.expectBaseline(17, aware...) // of which they and the crowd are a majority
	w.cut(unaware)
	w.rounds(2*Term, survivors...)
	w.expect(CutOff, unaware...)
}

// The many have met the crowd, and the few have seated it. The unaware would help the many to give it up, and could
// then make the few and the crowd whole.
func TestADaysEndBesideAnUnmetCrowdLeavesOneSide(t *testing.T) {
	w := newWorld(t, 35, 1)
	old := slices.Clone(w.peers)
	many, unaware, few := old[:18], old[18:25], old[25:]
	crowd := w.joinKnownTo(slices.Concat(many, few), 14)
	w.rounds(2*Term, slices.Concat(few, crowd)...)
	w.expectBaseline(49, few...)

	side := slices.Concat(many, unaware)
	w.cut(side)
	for _, p := range many {
		w.evict(p, crowd...)
	}
	w.rounds(2*Term, side...)
	w.skip(time.Hour)
	for _, p := range side {
		w.evict(p, few...)
	}
	w.skip(LostAfter - time.Hour)
	w.rounds(2*Term, many...)

	w.cut(many)
	rest := slices.Concat(unaware, few, crowd)
	for _, p := range unaware {
		w.admit(p, slices.Concat(few, crowd)...)
	}
	w.rounds(3*Term, w.peers...)
	if a, b := w.level(many[0]), w.level(rest[len(unaware)]); a != CutOff && b != CutOff {
		t.Errorf("one side is %v, and the other %v", a, b)
	}
}
