package standing

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/long"
)

var (
	firstSeed = flag.Uint64("first", 0, "the first seed of the random stories")
	moreSeeds = flag.Uint64("times", 1, "multiplies the number of their seeds")
)

// A family is a kind of random story.
type family struct {
	name   string
	seeds  uint64
	failed []uint64 // each once did
	// A network has at least size peers and fewer than size+spread.
	size, spread, sparseFrom, leastTable int
	// liars is the percentage of its first peers that lie.
	liars int
	// faults are drawn evenly. They strike up to one in share of the peers.
	faults []fault
	share  int
}

type fault uint8

const (
	grow fault = iota
	shrink
	shift
	thirdSide
	sleep
	wake
	reboot
	arrive
	lag
	jump
	arcCut
	halve
	rollBack
)

var (
	plainFaults = []fault{grow, grow, grow, shrink, shift, thirdSide, sleep, wake, reboot, arrive}
	families    = []family{
		{name: "plain", seeds: 200, size: 5, spread: 26, faults: plainFaults, share: 3,
			failed: []uint64{24311, 50128, 78991, 80003, 122487, 133641, 149191, 156861, 191178, 206702, 213929}},
		{name: "crowds", seeds: 60, size: 5, spread: 10, faults: []fault{grow, shrink, shift, shift, wake, sleep, arrive, arrive, lag}, share: 2},
		{name: "turnover", seeds: 60, size: 8, spread: 20, faults: []fault{grow, grow, grow, shrink, shift, wake, sleep, sleep, lag, lag}, share: 3},
		{name: "clocks", seeds: 60, size: 5, spread: 16, faults: append([]fault{jump, jump, jump, jump}, plainFaults...), share: 3},
		{name: "sparse", seeds: 6, size: 80, spread: 30, sparseFrom: 55, share: 3,
			faults: append([]fault{arcCut, arcCut, jump}, plainFaults...),
			failed: []uint64{13, 49, 69, 127, 460, 545, 1046, 1088, 1140, 1194, 1291, 10681,
				302339, 302581, 302681, 302830, 303457}},
		{name: "fences", seeds: 2, size: 180, spread: 60, sparseFrom: 120, leastTable: 120, liars: 5, share: 4,
			faults: []fault{arcCut, arcCut, halve, halve, grow, grow, shrink, arrive, arrive, sleep, wake, reboot, rollBack}},
	}
)

// TestAnySequenceOfCutsLeavesOneWholeSideAndHeals draws faults that follow each other at any distance.
func TestAnySequenceOfCutsLeavesOneWholeSideAndHeals(t *testing.T) {
	long.Test(t)
	for _, f := range families {
		seeds := slices.Clone(f.failed)
		for seed := range f.seeds * *moreSeeds {
			seeds = append(seeds, *firstSeed+seed)
		}
		for _, seed := range seeds {
			t.Run(fmt.Sprint(f.name, " ", seed), func(t *testing.T) {
				t.Parallel()
				f.play(t, seed)
			})
		}
	}
}

func (f family) play(t *testing.T, seed uint64) {
	w := newWorld(t, f.size+int(seed%uint64(f.spread)), seed)
	if w.sparseFrom, w.leastTable = f.sparseFrom, f.leastTable; f.sparseFrom != 0 {
		w.run(30 * time.Second)
	}
	for i, p := range w.peers {
		p.lies, p.backup = i < len(w.peers)*f.liars/100, p.disk
	}
	var island []*peer
	for range 12 {
		island = w.disturb(f, island)
		w.run(time.Duration(1+w.rng.IntN([]int{6, 25, 60}[w.rng.IntN(3)])) * time.Second)
	}

	if w.t.Log(w.passedOver, "were passed over"); f.liars > 0 {
		return // the liars' own states are not kept in order
	}
	w.heal()
	nap(w.peers, false)
	w.run(time.Minute)
	w.expectOneNetwork()
}

// disturb applies one random fault, and returns the island that is then cut off.
func (w *world) disturb(f family, island []*peer) []*peer {
	some := make([]*peer, 1+w.rng.IntN(len(w.peers)/f.share))
	for i, n := range w.rng.Perm(len(w.peers))[:len(some)] {
		some[i] = w.peers[n]
	}
	others := slices.DeleteFunc(slices.Clone(island), func(p *peer) bool { return slices.Contains(some, p) })
	var story string
	switch f.faults[w.rng.IntN(len(f.faults))] {
	case grow:
		story, island = "the island grows by", slices.Concat(others, some)
		w.cut(island)
	case shrink:
		story, island = "the cut heals for", others
		w.cut(island)
	case shift:
		story, island = "the cut moves to", some
		w.cut(island)
	case arcCut:
		story, some = "the cut moves to the arc of", slices.Concat(w.ring, w.ring)[w.rng.IntN(len(w.ring)):][:2*len(some)]
		island = some
		w.cut(island)
	case halve:
		story, some = "the cut moves to about half:", nil
		for _, n := range w.rng.Perm(len(w.peers))[:len(w.peers)*(38+w.rng.IntN(13))/100] {
			some = append(some, w.peers[n])
		}
		island = some
		w.cut(island)
	case rollBack:
		story, some = "old disks for", some[:(len(some)+7)/8]
		for _, p := range some {
			if len(p.backup.Seats) > 0 {
				p.disk = p.backup
				w.restart(p)
			}
		}
	case thirdSide:
		story = "a third side forms of"
		w.cut(others, some)
	case sleep:
		story = "a nap begins for"
		nap(some, true)
	case wake:
		story, some = "all wake", nil
		nap(w.peers, false)
	case reboot:
		story = "restarts of"
		for _, p := range some {
			if len(p.disk.Seats) > 0 {
				w.restart(p)
			}
		}
	case arrive:
		through := some[0]
		if story, some = "joins of", w.join(through, len(some)); slices.Contains(island, through) {
			island = slices.Concat(island, some)
		}
		w.cut(island)
	case lag:
		story = "votes go on, but the next census is late for"
		for _, p := range some {
			p.taking, p.due = nil, w.now.Elapsed+time.Duration(w.rng.Int64N(int64(2*Term)))
		}
	case jump:
		by := []time.Duration{3 * time.Second, 40 * time.Second, time.Hour, 400 * LostAfter}[w.rng.IntN(4)]
		story = fmt.Sprint("the clock jumps by ", by, " for")
		for _, p := range some {
			p.jumped, p.due = p.jumped+by, 0
		}
	}
	var numbers []int
	for _, p := range some {
		numbers = append(numbers, p.n)
	}
	w.t.Log(w.now.Elapsed, story, numbers)
	return island
}
