package standing

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/long"
)

// Seventeen of 30 are left. One of them has yet to drop two earlier losses,
// so it is Split only while all of them count in full.
func TestSleepersThatWakeIntoANarrowSplitKeepTheirBaseline(t *testing.T) {
	w := newWorld(t, 32, 1)
	side, dead, early := w.peers[:17], w.peers[17:30], w.peers[30:]
	laggard, sleepers, stalled := side[0], side[1:3], side[3:4]
	nap(early, true)
	w.evict(laggard, early...)
	for _, q := range early {
		laggard.strike(laggard.find(q.self))
	}
	for _, p := range w.peers[1:30] {
		w.evict(p, early...)
		for _, q := range early {
			p.drop(p.find(q.self), w.now)
		}
	}
	nap(dead[2:], true)
	nap(sleepers, true)
	w.run(time.Minute)
	w.expect(Split, side[3:]...)

	nap(dead, true)
	nap(stalled, true)
	nap(sleepers, false)
	w.census(sleepers...)
	nap(stalled, false)
	w.run(2 * time.Minute)
	for range time.Minute / time.Second {
		w.run(time.Second)
		w.expect(Split, side...)
	}
}

// Each sleeper wakes with the baseline that it had when it fell asleep, which is longer than the last one.
// A lone member may then be Whole, and must lend to all the others.
func TestSleepersThatWakeInAnyOrderBecomeOneNetwork(t *testing.T) {
	long.Test(t)
	for seed := range 200 * *moreSeeds {
		w := newWorld(t, 12, *firstSeed+seed)
		w.sleepAndWakeInTurn()
		w.expectOneNetwork()
	}
}

func (w *world) sleepAndWakeInTurn() {
	for _, asleep := range []bool{true, false} {
		for _, i := range w.rng.Perm(len(w.peers)) {
			if nap(w.peers[i:][:1], asleep); !asleep {
				w.meetTheAwake(w.peers[i])
			}
			w.run(45 * time.Second)
		}
	}
	w.run(time.Minute)
}

// meetTheAwake merges tables, as peers do even without a level.
func (w *world) meetTheAwake(p *peer) {
	for _, q := range w.peers {
		if !q.asleep {
			w.admit(p, q)
			w.admit(q, p)
		}
	}
}
