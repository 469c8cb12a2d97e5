package standing

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/long"
)

// A peer that holds the whole ring cannot tell by itself that others do not.
func TestSparseTablesAreAllowedForUntilADayAfterTheLast(t *testing.T) {
	long.Test(t)
	for _, c := range []struct {
		name  string
		after time.Duration
		saves bool
	}{{"at once", 0, false}, {"within the day", LostAfter - time.Hour, false}, {"later", LostAfter + 5*time.Hour, true}} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, 40, 1)
			saver, sparse := w.ring[18], w.ring[:16]
			for _, p := range sparse {
				p.cover(0.9)
				w.follow(p)
			}
			w.run(3 * time.Minute)
			for _, p := range sparse {
				p.arc = saver.arc
				w.follow(p)
			}
			for range c.after / time.Hour {
				w.skip(time.Hour)
				w.run(Term)
			}
			w.run(time.Minute)
			w.restart(saver)
			w.run(time.Minute)

			w.cut(w.ring[18:])
			w.run(time.Minute)
			w.expect(Split, saver)
			if saves := w.savesWithout(saver, w.ring[17]); saves != c.saves {
				t.Errorf("it saves for a re-formed set: %t", saves)
			}
		})
	}
}

func TestAWholePeerInALargeNetworkPassesOnlyOverTheConvicted(t *testing.T) {
	w := newWorld(t, 60, 1)
	saver, lost := w.ring[30], w.ring[27:30]
	w.coverRanks(saver, 1, 58)
	w.cut(lost)
	w.run(time.Minute)
	w.expect(Whole, saver)
	if w.savesWithout(saver, lost[0]) {
		t.Error("it saves without them")
	}
	if !saver.Confirms(lost[0].self.Pos, saver.self.Pos, w.now.Elapsed, lost[0].self.Pos, lost[1].self.Pos, lost[2].self.Pos) {
		t.Error("it does not save though they are banned")
	}
}

// grownWorld returns a network that has long been whole. Its peers take a census only when the test says so.
func grownWorld(t *testing.T, n int) *world {
	w := foundWorld(t, n, 1)
	for _, p := range w.peers {
		w.admit(p, w.peers...)
		for i := range p.seats {
			p.seats[i].counts, p.seats[i].admittedAt = true, 0
		}
		p.enrol(1)
	}
	for range 4 {
		w.census(w.peers...)
	}
	w.expect(Whole, w.peers...)
	return w
}

func TestOnlyAClearlyLargeNetworkIsWholeOnTheLowerShare(t *testing.T) {
	long.Test(t)
	for size, want := range map[int]Level{largeFrom - 1: Split, clearlyLarge - 1: Split, clearlyLarge: Whole} {
		w := grownWorld(t, size)
		most, rest := w.peers[:size*60/100], w.peers[size*60/100:]
		w.cut(most)
		w.evict(most[0], rest...)
		w.evict(rest[0], most...)
		w.census(most[0], rest[0])
		w.expect(want, most[0])
		if saves := most[0].Report(w.now.Elapsed).Saves(); saves != (size < largeFrom || want == Whole) {
			t.Errorf("the majority of %d saves: %t", size, saves)
		}
		w.expect(CutOff, rest[0])
	}
}

func TestABareMajorityOfALargeNetworkSavesNothingAndHasABreak(t *testing.T) {
	long.Test(t)
	w := grownWorld(t, clearlyLarge)
	most, expectBreaks := w.peers[:clearlyLarge*57/100], w.watchBreaks()
	w.cut(most)
	w.census(most[0])
	w.expect(Whole, most[0]) // one sample may be unlucky
	w.skip(Term)
	w.census(most[0], most[0])
	w.expect(Split, most[0])
	if expectBreaks(most[0]); most[0].Report(w.now.Elapsed).Saves() {
		t.Error("it saves")
	}
}

// Those who have missed that the network has grown would save while they are Split.
func TestTheShareStaysHighWhileManyVotersTakeTheNetworkForSmall(t *testing.T) {
	long.Test(t)
	w := grownWorld(t, clearlyLarge)
	most := w.peers[:clearlyLarge*60/100]
	for _, p := range most[len(most)*2/3:] {
		p.largeUntil = 0
	}
	w.cut(most)
	w.census(most[0])
	w.expect(Split, most[0])
}

// The two would lend it their level. But a borrower lends none, so the rest would soon have nobody to borrow from.
func TestTwoDissentersCostNoSurvivorOfAMassLossItsBaseline(t *testing.T) {
	long.Test(t)
	w := grownWorld(t, clearlyLarge)
	most := w.peers[:(clearlyLarge*largeShare+99)/100]
	p, dissenters := most[0], most[1:3]
	w.cut(most)
	w.skip(Term)
	w.census(most[1:]...)
	for _, d := range dissenters {
		w.evict(d, p)
	}
	if w.census(p, p); p.Borrows() {
		t.Errorf("%v borrows", p)
	}
}
