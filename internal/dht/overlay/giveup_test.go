package overlay

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/lab/long"
)

// splitThenGrow loses five of twelve for good, and lets newcomers join the rest.
func splitThenGrow(w *world) (old, newcomers []*peer) {
	w.prepared(12, 0)
	for _, p := range w.peers[7:] {
		p.kill()
	}
	old = slices.Clone(w.peers[:7])
	w.await("the split", 30*time.Second, func() error { return errors.Join(stand(old, standing.Split), agreeFully(old)) })
	newcomers = w.grow(6, false)
	w.await("the joins", time.Minute, func() error { return agreeFully(slices.Concat(old, newcomers)) })
	return old, newcomers
}

// skip passes time for which the peers are running.
func skip(peers []*peer, d time.Duration) {
	for _, p := range peers {
		p.clock.Elapsed()
		p.skew.Add(int64(d))
		p.clock.Skip(d)
	}
}

// restartAfter stops a peer for a time, once its disk has its standing.
func (p *peer) restartAfter(d time.Duration) {
	p.mu.Lock()
	p.unsaved.arc = true
	p.saveSoon()
	p.mu.Unlock()
	time.Sleep(5 * time.Second)
	p.kill()
	time.Sleep(d)
	p.start()
}

// retireAllBut tells some peers that every member outside their side is gone for good.
func (w *world) retireAllBut(side, told []*peer) {
	var gone []peerid.Peer
	for _, p := range w.peers {
		if !slices.Contains(side, p) {
			gone = append(gone, p.peer())
		}
	}
	for _, p := range told {
		if running, err := p.Retire(w.t.Context(), gone); err != nil || len(running) > 0 {
			w.t.Fatalf("%v still answer: %v", running, err)
		}
	}
}

func TestLostNewcomersCanBeRetiredToo(t *testing.T) {
	long.Test(t)
	simulate(t, 21, func(w *world) {
		old, newcomers := splitThenGrow(w)
		time.Sleep(2 * time.Minute)
		rest := old[:2]
		for _, p := range slices.Concat(old[2:], newcomers) {
			p.kill()
		}
		time.Sleep(time.Minute)
		skip(rest, 2*standing.LostAfter)
		w.hold("they wait", 3*time.Minute, func() error { return stand(rest, standing.CutOff) })
		w.retireAllBut(rest, rest)
		w.await("a new start", time.Minute, func() error {
			return errors.Join(stand(rest, standing.Whole), agreeFully(rest))
		})
	})
}

func TestTheEndOfADayDoesNotFreeTheSmallSideOfANewCut(t *testing.T) {
	long.Test(t)
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint("restart ", restart), func(t *testing.T) {
			simulate(t, 22, func(w *world) {
				old, newcomers := splitThenGrow(w)
				side := slices.Concat(old, newcomers)
				skip(side, standing.LostAfter-3*time.Minute)
				w.await("the split again", time.Minute, func() error { return stand(side, standing.Split) })
				small, large := side[:2], side[2:]
				w.cut(small, large)
				time.Sleep(standing.Term)
				if restart {
					for _, p := range small {
						p.restartAfter(0)
					}
				}
				w.hold("the small side stops", 5*time.Minute, func() error { return stand(small, standing.CutOff) })
				if err := stand(large, standing.CutOff); err != nil {
					t.Fatal(err)
				}
			})
		})
	}
}

func TestSurvivorsThatAreToldApartAgree(t *testing.T) {
	long.Test(t)
	for _, left := range []int{2, 3, 4, 5} {
		t.Run(fmt.Sprint(left, " of 16"), func(t *testing.T) {
			simulate(t, 18, func(w *world) {
				w.prepared(16, 0)
				for _, p := range w.peers[left:] {
					p.kill()
				}
				rest := w.peers[:left]
				time.Sleep(time.Minute)
				for i, p := range rest {
					w.retireAllBut(rest, rest[i:i+1])
					p.restartAfter(30 * time.Second)
				}
				w.await("a new start", time.Minute, func() error {
					return errors.Join(stand(rest, standing.Whole), agreeFully(rest))
				})
			})
		})
	}
}

// The last survivor's table is full of members that the others have given up, so no census of its own is decided early.
func TestASurvivorThatBorrowsAmongTheDeadKeepsItsStandingAndEvictsThem(t *testing.T) {
	long.Test(t)
	for seed := range uint64(5) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simulate(t, seed, func(w *world) {
				w.prepared(16, 0)
				for _, p := range w.peers[4:] {
					p.kill()
				}
				rest, last := w.peers[:4], w.peers[3]
				time.Sleep(time.Minute)
				last.kill()
				w.retireAllBut(rest[:3], rest[:3])
				time.Sleep(5 * time.Minute)
				last.start()
				w.await("a new start", 3*time.Minute, func() error { return stand(rest, standing.Whole) })
				w.hold("all are whole", 3*time.Minute, func() error { return stand(rest, standing.Whole) })
				if err := agreeFully(rest); err != nil {
					w.t.Error(err)
				}
			})
		})
	}
}
