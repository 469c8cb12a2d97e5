package standing

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/long"
)

func TestOneSideWithALevelCutsOffAllOthers(t *testing.T) {
	for total := 1; total <= 300; total++ {
		for side := range total + 1 {
			if side > 0 && judge(side, total) < judge(side-1, total) {
				t.Fatalf("%d of %d stands worse than one fewer", side, total)
			}
			if judge(side, total) != CutOff && judge(total-side, total) != CutOff {
				t.Fatalf("%d of %d has a level, and the rest are %v", side, total, judge(total-side, total))
			}
		}
	}
}

// TestSamplesRarelyMislead plays the stopping rule against sides of a large cut.
func TestSamplesRarelyMislead(t *testing.T) {
	long.Test(t)
	t.Parallel()
	rng := rand.New(rand.NewPCG(1, 2))
	voters := make([]voter, fullSample)
	for _, c := range []struct {
		share    float64
		lead     int
		low, top float64 // bounds on how often it finds Whole
	}{
		{0.93, usualLead, 1, 1}, {0.80, usualLead, 0.995, 1},
		{0.50, usualLead, 0, 0.025}, {0.28, usualLead, 0, 0.001},
		{0.50, doubtLead, 0, 0.0002}, {0.28, doubtLead, 0, 0},
	} {
		const trials = 20_000
		whole := 0
		for range trials {
			for i := range voters {
				voters[i] = voter{counts: true}
			}
			census := Census{lead: c.lead, voters: voters}
			for from := 0; !census.Decided() && len(census.Next()) > 0; from = census.asked {
				for i := from; i < census.asked; i++ {
					if rng.Float64() < c.share {
						voters[i].heard, voters[i].Seat = true, Seated
					}
				}
			}
			whole += btoi(census.finding() == Whole)
		}
		rate := float64(whole) / trials
		t.Logf("share %.2f, lead %d: whole in %.3f%%", c.share, c.lead, 100*rate)
		if rate < c.low || rate > c.top {
			t.Errorf("outside %v to %v", c.low, c.top)
		}
	}
}

func TestAQuickCensusDoesNotFindASideOfASplitWhole(t *testing.T) {
	long.Test(t)
	w := newWorld(t, 100, 1)
	larger := w.peers[:58]
	w.cut(larger)
	w.run(time.Minute)
	for range 20 {
		w.census(larger...)
		w.expect(Split, larger...)
	}
}

func TestASplitPeerAsksOnlyScoutsAmongTheEvictedUntilOneAnswers(t *testing.T) {
	w := newWorld(t, 60, 1)
	p := w.peers[0]
	w.cut(w.peers[:31])
	w.run(time.Minute)
	if c := w.ask(p); c.Answers() != 30 || len(c.Silent()) != scouts {
		t.Fatalf("%d answer, and %d are asked in vain", c.Answers(), len(c.Silent()))
	}

	w.heal()
	if c := w.ask(p); c.Answers() != 59 {
		t.Fatalf("%d answer after the heal", c.Answers())
	}
}
