package standing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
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

// loseNineOfTwenty returns an error if some of the rest stay cut off.
func loseNineOfTwenty(t *testing.T, age time.Duration, seed uint64) error {
	w := foundWorld(t, 20, seed)
	w.run(age)
	nap(w.peers[11:], true)
	w.run(time.Minute)
	for _, p := range w.peers[:11] {
		if w.level(p) == CutOff {
			return fmt.Errorf("after a loss at %v with seed %d, %v is cut off", age, seed, p)
		}
	}
	return nil
}

func TestABareMajorityCopiesTheSeatsThatSomeLack(t *testing.T) {
	for age := 10 * time.Second; age <= 20*time.Second; age += briskRound {
		for seed := range uint64(4) {
			if err := loseNineOfTwenty(t, age, seed); err != nil {
				t.Error(err)
			}
		}
	}
}

// Two are too few to copy a seat from, and they need the newcomer's vote for a majority of their own baseline.
func TestANewcomerThatFewHaveSeatedVotesForThose(t *testing.T) {
	w := newWorld(t, 17, 1)
	survivors := slices.Clone(w.peers[:10])
	joined := w.join(w.peers[0], 3)
	for _, p := range w.peers {
		w.admit(p, joined...)
	}
	w.census(joined...)
	w.census(survivors[:2]...)
	w.expectBaseline(20, survivors[:2]...)
	nap(slices.Concat(w.peers[10:17], joined[1:]), true)
	w.run(time.Minute)
	w.expect(Split, survivors...)
}

// Nobody has a seat to copy, and the silent may have been seated elsewhere.
func TestKnownBugElevenOfTwentyAreCutOffIfFewWereSeated(t *testing.T) {
	knownbug.Always(t, func() error { return loseNineOfTwenty(t, 8*time.Second, 0) })
}

func TestAMemberThatWasDroppedGetsNoCopiedSeat(t *testing.T) {
	w := newWorld(t, 20, 1)
	droppers, stale, dropped := w.peers[:13], w.peers[13:17], w.peers[17:]
	nap(stale, true)
	w.cut(dropped)
	for _, p := range droppers {
		w.evict(p, dropped...)
	}
	w.rounds(2*Term, droppers...)
	w.expectBaseline(17, droppers...)

	nap(stale, false)
	w.cut(droppers[:8])
	for _, p := range droppers[8:] {
		w.admit(p, dropped...)
	}
	w.rounds(2*Term, droppers[8:]...)
	w.expectBaseline(17, droppers...)
}

func TestACrowdOfNewcomersDoesNotOutvoteThoseWhoNeverHeardOfIt(t *testing.T) {
	w := newWorld(t, 5, 1)
	rest := slices.Clone(w.peers[1:])
	crowd := w.join(w.peers[0], 15)
	w.census(crowd...)
	w.expect(Whole, crowd...)

	w.cut(rest)
	w.run(2 * time.Minute)
	w.expect(CutOff, crowd...)
	w.expect(Whole, rest...)
}
