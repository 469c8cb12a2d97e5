package standing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/long"
)

// TestHealingAtAnyPointOfAStoryLeadsToSaving ends a story early, and adds deaths, doubles and a power cut.
func TestHealingAtAnyPointOfAStoryLeadsToSaving(t *testing.T) {
	long.Test(t)
	f := family{faults: append([]fault{lag, arrive}, plainFaults...), share: 2}
	seeds := []uint64{105, 291, 800, 836, 917, 1006} // each once failed
	for seed := range 60 * *moreSeeds {
		seeds = append(seeds, *firstSeed+seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 4+int(seed%10), seed)
			var island []*peer
			for range 1 + w.rng.IntN(10) {
				if island = w.disturb(f, island); w.rng.IntN(8) == 0 {
					w.peers[w.rng.IntN(len(w.peers))].MayBeDoubled(w.now, Term)
				}
				w.run(time.Duration(1+w.rng.IntN(40)) * time.Second)
			}

			w.heal()
			nap(w.peers, false)
			living := slices.Clone(w.ring)
			dead := living[:w.rng.IntN(len(living)-2)*w.rng.IntN(2)]
			living = living[len(dead):]
			nap(dead, true)
			powerCut := w.rng.IntN(4) == 0
			for _, p := range living {
				if powerCut && len(p.disk.Seats) > 0 && !p.blank {
					w.restart(p)
				}
			}
			for range 2 * time.Minute / round {
				tell(living, dead) // some meet the dead only in the tables of others
				w.run(round)
			}
			for _, p := range living {
				if !p.Report(w.clock(p).Elapsed).Saves() {
					t.Fatalf("with %d of %d retired, %v saves nothing", len(dead), len(w.peers), p)
				}
			}
		})
	}
}
