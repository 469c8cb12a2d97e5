package standing

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/lab/long"
)

// cover makes every table hold a share of the ring, around its peer.
func (w *world) cover(share float64) {
	for _, p := range w.peers {
		p.cover(share)
		w.follow(p)
	}
}

func (p *peer) cover(share float64) {
	radius := ring.Position(math.Ldexp(share, 63))
	p.arc = ring.Arc{From: p.self.Pos - radius, To: p.self.Pos + radius}
}

// Each side takes the network for about half its size, and so widens its tables.
func TestASplitHealsThoughItsTablesHaveWidened(t *testing.T) {
	long.Test(t)
	for _, c := range []struct {
		// One side has every other peer in each run of this many.
		run   int
		share float64
	}{{2, 0.6}, {2, 1}, {7, 0.6}, {7, 1}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w := newWorld(t, 60, 1)
			w.cover(0.3)
			w.run(time.Minute)
			w.expect(Whole, w.peers...)

			var side []*peer
			for i, p := range w.ring {
				if i%c.run%2 == 0 {
					side = append(side, p)
				}
			}
			w.cut(side)
			w.run(time.Minute)
			w.cover(c.share)
			w.run(time.Minute)
			split := 0
			for _, p := range w.peers {
				// Four in seven are a Whole share of some tables.
				mayBeWhole := 2*len(side) > len(w.peers) && slices.Contains(side, p)
				if split += btoi(w.level(p) != CutOff); w.level(p) == Whole && !mayBeWhole {
					t.Fatalf("%v is whole", p)
				}
			}
			if 2*len(side) > len(w.peers) && 4*split < 3*len(side) {
				t.Fatalf("%d of a majority of %d have a level", split, len(side))
			}

			w.heal()
			w.run(10 * time.Second)
			w.cover(0.3)
			w.run(30 * time.Second)
			w.expect(Whole, w.peers...)
		})
	}
}

// coverRanks makes a table hold the given ranks.
func (w *world) coverRanks(p *peer, first, last int) {
	p.arc = ring.Arc{From: w.ring[first].self.Pos - 1, To: w.ring[last].self.Pos}
	w.follow(p)
	w.census(p)
}

func TestAPeerAtTheEdgeOfACutIsNotWholeOnThoseBehindIt(t *testing.T) {
	w := newWorld(t, 60, 1)
	edge := w.ring[29]
	w.coverRanks(edge, 0, 39)
	w.cut(w.ring[:30])
	w.evict(edge, w.ring[30:]...)
	w.skip(2 * round)
	w.census(edge)
	w.expect(Split, edge)
}

// Tables stop holding the whole ring at different sizes, so both kinds meet.
func TestASparseTableIsWholeAmongThoseThatHoldTheRing(t *testing.T) {
	w := newWorld(t, 60, 1)
	w.coverRanks(w.ring[30], 20, 40)
	w.run(time.Minute)
	w.expect(Whole, w.peers...)
}

func TestASplitPeerWithASparseTableSavesForNoReformedSet(t *testing.T) {
	w := newWorld(t, 100, 1)
	saver := w.ring[50]
	w.coverRanks(saver, 30, 70)
	w.cut(w.ring[5:50])
	w.run(time.Minute)
	w.expect(Split, saver)
	for rank := 49; rank > 30; rank-- {
		if w.savesWithout(saver, w.ring[rank]) {
			t.Errorf("it saves %d ranks behind", 50-rank)
		}
	}
}

func TestANewcomerBeyondACutAlongTheRingBorrowsFromNobody(t *testing.T) {
	w := newWorld(t, 120, 1)
	w.cover(0.25)
	w.run(time.Minute)
	side, gap := slices.Clone(w.ring[:60]), ring.Arc{From: w.ring[75].self.Pos, To: w.ring[105].self.Pos}
	lost := slices.Clone(w.ring[60:])
	w.cut(lost)
	w.skip(2 * round)
	for _, p := range side {
		w.evict(p, lost...)
	}
	w.census(side...)

	joined := w.join(side[30], 12)
	for range 5 {
		for _, p := range joined {
			w.admit(p, joined...)
		}
		w.census(joined...)
	}
	far := slices.DeleteFunc(slices.Clone(joined), func(p *peer) bool { return !gap.Contains(p.self.Pos) })
	if w.expect(CutOff, far...); len(far) == 0 || !slices.ContainsFunc(joined, func(p *peer) bool { return w.level(p) == Whole }) {
		t.Fatalf("%d newcomers are far, or none is whole", len(far))
	}
}

func TestTheStruckWhomATableNoLongerCoversStillVote(t *testing.T) {
	w := newWorld(t, 40, 1)
	p, struck := w.ring[20], w.ring[:10]
	w.evict(p, struck...)
	w.census(p)
	p.arc = ring.Arc{From: struck[9].self.Pos, To: w.ring[39].self.Pos}
	w.follow(p)

	nap(w.ring[35:], true)
	w.skip(Term)
	w.census(p)
	w.expect(Whole, p)
}
