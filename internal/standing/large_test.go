package standing

import (
	"testing"
	"time"
)

// A peer that holds the whole ring cannot tell by itself that others do not.
func TestSparseTablesAreAllowedForUntilADayAfterTheLast(t *testing.T) {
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
