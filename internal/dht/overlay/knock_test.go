package overlay

import (
	"context"
	"fmt"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/internal/net/reach"
)

// A joiner soon has sent to many members. Three tests in a row that meet only those would have it store on trust.
func TestATestOfReachabilityLooksForAStranger(t *testing.T) {
	long.Test(t)
	simulate(t, 41, func(w *world) {
		w.quiet = true
		w.prepared(60, 1)
		hidden, vague := w.peers[60], 0
		for _, p := range w.peers[:15] {
			hidden.Present(context.Background(), p.peer())
		}
		const tests = 40
		for i := range tests {
			vague += btoi(hidden.testAddress(context.Background(), w.peers[i%15].peer(), Reach{}).Outcome != reach.Blocked)
		}
		if vague > tests/10 {
			t.Errorf("%d of %d tests did not find the NAT", vague, tests)
		}
	})
}

func TestAWideTableAmongNarrowOnesLearnsOfItsFarEndSoon(t *testing.T) {
	long.Test(t)
	simulate(t, 42, func(w *world) {
		w.quiet = true
		w.prepared(160, 0)
		wide := w.peers[:8]
		for _, p := range wide {
			p.mu.Lock()
			p.table.reach = [2]uint64{halfRing, halfRing}
			for _, other := range w.peers {
				// It lacks enough of the far ones to go on holding the whole ring.
				if pos := p.Place(other.peer()); other != p && (distance(pos, p.self.Pos) < halfRing/2 || w.rng.IntN(3) == 0) {
					p.table.put(&entry{Record: other.own.record, pos: pos})
				}
			}
			p.tableChanged()
			p.mu.Unlock()
		}
		w.await("the tables to fill", 3*roundTime, func() error {
			for _, p := range wide {
				if view := p.View(); isWhole(view.Arc) && len(view.Members) <= smallTable {
					return fmt.Errorf("%v holds the whole ring with %d members", p.peer(), len(view.Members))
				}
			}
			return nil
		})
	})
}
