package standing

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// TestAnySequenceOfCutsLeavesOneWholeSideAndHeals draws faults that follow each other at any distance.
func TestAnySequenceOfCutsLeavesOneWholeSideAndHeals(t *testing.T) {
	seeds := []uint64{24311, 50128, 78991, 80003, 122487, 133641, 149191, 191178, 206702, 213929} // each once failed
	for seed := range uint64(200) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 5+int(seed%26), seed)
			var island []*peer
			for range 12 {
				island = w.disturb(island)
				w.run(time.Duration(1+w.rng.IntN([]int{6, 25, 60}[w.rng.IntN(3)])) * time.Second)
			}

			w.heal()
			nap(w.peers, false)
			w.run(time.Minute)
			w.expectOneNetwork()
		})
	}
}

// disturb applies one random fault, and returns the island that is then cut off.
func (w *world) disturb(island []*peer) []*peer {
	some := make([]*peer, 1+w.rng.IntN(len(w.peers)/3))
	for i, n := range w.rng.Perm(len(w.peers))[:len(some)] {
		some[i] = w.peers[n]
	}
	others := slices.DeleteFunc(slices.Clone(island), func(p *peer) bool { return slices.Contains(some, p) })
	var story string
	switch w.rng.IntN(10) {
	case 0, 1, 2:
		story, island = "the island grows by", slices.Concat(others, some)
		w.cut(island)
	case 3:
		story, island = "the cut heals for", others
		w.cut(island)
	case 4:
		story, island = "the cut moves to", some
		w.cut(island)
	case 5:
		story = "a third side forms of"
		w.cut(others, some)
	case 6:
		story = "a nap begins for"
		nap(some, true)
	case 7:
		story, some = "all wake", nil
		nap(w.peers, false)
	case 8:
		story = "restarts of"
		for _, p := range some {
			if len(p.disk.Seats) > 0 {
				w.restart(p)
			}
		}
	default:
		through := some[0]
		if story, some = "joins of", w.join(through, len(some)); slices.Contains(island, through) {
			island = slices.Concat(island, some)
		}
		w.cut(island)
	}
	var numbers []int
	for _, p := range some {
		numbers = append(numbers, p.n)
	}
	w.t.Log(w.now.Elapsed, story, numbers)
	return island
}
