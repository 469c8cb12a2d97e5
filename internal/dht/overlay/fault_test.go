package overlay

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

func setState(peers []*peer, state simnet.State) {
	for _, p := range peers {
		p.host.SetState(state)
	}
}

func holdBack(peers []*peer) {
	for _, p := range peers {
		p.catchingUp.Lock()
	}
}

func release(peers []*peer) {
	for _, p := range peers {
		p.catchingUp.Unlock()
		p.changed.Raise()
	}
}

// knowTheyAreOut fails the test if a peer has standing while it still takes itself for a member.
func knowTheyAreOut(w *world, peers []*peer) func() error {
	return func() error {
		for _, p := range peers {
			if p.Standing().Level != standing.CutOff && p.IsMember() {
				w.t.Fatalf("%v has standing but does not know of its eviction", p.peer())
			}
		}
		return stand(peers, standing.Whole)
	}
}

func TestSilentPeersAreEvicted(t *testing.T) {
	long.Test(t)
	for _, c := range []struct{ size, lost int }{{3, 1}, {5, 2}, {40, 8}} {
		t.Run(fmt.Sprint(c.lost, " of ", c.size), func(t *testing.T) {
			simulate(t, 11, func(w *world) {
				w.prepared(c.size, 0)
				rest := w.peers[c.lost:]
				for _, p := range w.peers[:c.lost] {
					p.kill()
				}
				w.hold("nobody is evicted early", 9*time.Second, func() error {
					if n := len(rest[0].View().Members); n != c.size {
						return fmt.Errorf("%d members", n)
					}
					return nil
				})
				w.await("the evictions", 11*time.Second, func() error { return agreeNearby(rest) })
				w.hold("the rest stand", 20*time.Second, func() error { return stand(rest, standing.Whole) })
				w.await("all tables", 20*time.Second, func() error { return agreeFully(rest) })
			})
		})
	}
}

func TestStallsCostNothing(t *testing.T) {
	long.Test(t)
	simulate(t, 12, func(w *world) {
		w.prepared(40, 0)
		holdBack(w.peers)
		for frozen := range slices.Chunk(w.peers[:20], 2) {
			setState(frozen, simnet.Frozen)
			stall := 2*time.Second + time.Duration(w.rng.Int64N(int64(8*time.Second)))
			w.hold("all stand", stall, func() error { return errors.Join(stand(w.peers, standing.Whole), agreeFully(w.peers)) })
			setState(frozen, simnet.Awake)
		}
	})
}

func TestSleeperLearnsOfItsEviction(t *testing.T) {
	long.Test(t)
	for _, nap := range []time.Duration{30 * time.Second, forgetAfter + 2*time.Minute} {
		t.Run(nap.String(), func(t *testing.T) {
			simulate(t, 13, func(w *world) {
				w.prepared(8, 0)
				sleepers := w.peers[:1]
				holdBack(sleepers)
				setState(sleepers, simnet.Asleep)
				time.Sleep(nap)
				setState(sleepers, simnet.Awake)
				w.await("standing", 3*time.Second, knowTheyAreOut(w, sleepers))
				w.hold("it stays out", 10*time.Second, func() error { return agreeFully(w.peers[1:]) })
				release(sleepers)
				w.await("its return", time.Second, func() error { return agreeFully(w.peers) })
			})
		})
	}
}

func TestFlappingPeerWaitsLonger(t *testing.T) {
	simulate(t, 14, func(w *world) {
		w.prepared(8, 0)
		var waits []time.Duration
		for range 4 {
			setState(w.peers[:1], simnet.Asleep)
			time.Sleep(30 * time.Second)
			setState(w.peers[:1], simnet.Awake)
			waits = append(waits, w.await("its return", time.Minute, func() error { return agreeFully(w.peers) }))
		}
		if waits[1] > 3*time.Second || waits[2] < dropPenalty || waits[3] < 2*dropPenalty {
			t.Errorf("waits = %v", waits)
		}
	})
}

func TestSmallSideOfACutStops(t *testing.T) {
	long.Test(t)
	for _, c := range []struct{ size, small int }{{5, 2}, {12, 1}, {60, 14}} {
		t.Run(fmt.Sprint(c.small, " of ", c.size), func(t *testing.T) {
			simulate(t, 15, func(w *world) {
				w.prepared(c.size, 0)
				small, large := w.peers[:c.small], w.peers[c.small:]
				holdBack(w.peers)
				heal := w.cut(small, large)
				w.hold("the large side stands", standing.Term, func() error { return stand(large, standing.Whole) })
				w.hold("only the large side stands", 30*time.Second, func() error {
					return errors.Join(stand(large, standing.Whole), stand(small, standing.CutOff))
				})
				if err := agreeNearby(large); err != nil {
					t.Fatal(err)
				}
				heal()
				w.await("the small side's standing", 15*time.Second, knowTheyAreOut(w, small))
				release(w.peers)
				w.await("one ring", 5*time.Second, func() error { return agreeNearby(w.peers) })
			})
		})
	}
}

func TestSplitHeals(t *testing.T) {
	long.Test(t)
	for _, c := range []struct {
		size int
		cut  time.Duration
	}{{7, time.Minute}, {9, time.Minute}, {9, forgetAfter + 2*time.Minute}, {60, 40 * time.Second}} {
		t.Run(fmt.Sprint(c.size, " for ", c.cut), func(t *testing.T) {
			simulate(t, 16, func(w *world) {
				w.prepared(c.size, 0)
				a, b := w.peers[:c.size/2+1], w.peers[c.size/2+1:]
				breaks := map[*peer]int{}
				for _, p := range w.peers {
					breaks[p] = p.Standing().Breaks
				}
				heal := w.cut(a, b)
				time.Sleep(standing.Term)
				w.hold("the majority goes on, flagged", c.cut, func() error {
					return errors.Join(stand(a, standing.Split), stand(b, standing.CutOff))
				})
				if err := agreeNearby(a); err != nil {
					t.Fatal(err)
				}
				heal()
				w.await("the end of the split", time.Minute, func() error {
					// A break keeps a peer's answers partial until it has copied from the other side.
					if i := slices.IndexFunc(w.peers, func(p *peer) bool {
						return p.Standing().Level != standing.CutOff && p.Standing().Breaks == breaks[p]
					}); i >= 0 {
						t.Fatalf("%v does not know that others went on without it", w.peers[i].peer())
					}
					return errors.Join(stand(w.peers, standing.Whole), agreeNearby(w.peers))
				})
				w.await("all tables", 20*time.Second, func() error { return agreeFully(w.peers) })
			})
		})
	}
}

func TestNobodyDropsOutOfASplitThatHealsAfterARestart(t *testing.T) {
	long.Test(t)
	simulate(t, 20, func(w *world) {
		w.prepared(20, 0)
		a, b := w.peers[:11], w.peers[11:]
		heal := w.cut(a, b)
		w.await("the evictions", time.Minute, func() error { return agreeFully(a) })
		time.Sleep(5 * time.Second)
		for _, p := range w.peers {
			p.kill()
		}
		heal()
		for _, p := range w.peers {
			p.start()
		}
		holdBack(a)
		defer release(a)
		w.await("one ring", time.Minute, func() error { return errors.Join(stand(w.peers, standing.Whole), agreeFully(w.peers)) })
	})
}

func TestSplitSurvivesRestartsAndIsInherited(t *testing.T) {
	simulate(t, 17, func(w *world) {
		w.prepared(12, 0)
		for _, p := range w.peers[7:] {
			p.kill()
		}
		side := slices.Clone(w.peers[:7])
		w.await("the split", 30*time.Second, func() error { return errors.Join(stand(side, standing.Split), agreeFully(side)) })
		time.Sleep(5 * time.Second)
		for _, p := range side {
			p.kill()
		}
		for _, p := range side {
			p.start()
		}
		side = append(side, w.grow(3, false)...)
		w.await("the split again", 30*time.Second, func() error { return errors.Join(stand(side, standing.Split), agreeFully(side)) })
		w.hold("it lasts", time.Minute, func() error { return stand(side, standing.Split) })
	})
}

func TestAMajorityStartsOverAfterADay(t *testing.T) {
	simulate(t, 18, func(w *world) {
		w.prepared(9, 0)
		for _, p := range w.peers[5:] {
			p.kill()
		}
		rest := w.peers[:5]
		time.Sleep(time.Minute)
		skip(rest, standing.LostAfter-2*time.Minute)
		w.await("a level", 30*time.Second, func() error { return stand(rest, standing.Split) })
		w.hold("they wait out the day", time.Minute, func() error { return stand(rest, standing.Split) })
		w.await("a new start", 3*time.Minute, func() error { return errors.Join(stand(rest, standing.Whole), agreeFully(rest)) })
	})
}

func TestChurnStaysWhole(t *testing.T) {
	long.Test(t)
	simulate(t, 19, func(w *world) {
		w.prepared(50, 0)
		live := slices.Clone(w.peers)
		for range 20 {
			i := 1 + w.rng.IntN(len(live)-1)
			live[i].kill()
			live = slices.Delete(live, i, i+1)
			joiner := w.grow(1, false)
			w.hold("all stand", 6*time.Second, func() error { return stand(live, standing.Whole) })
			w.await("the join", 20*time.Second, func() error {
				if !joiner[0].IsMember() {
					return errors.New("not yet a member")
				}
				return nil
			})
			live = append(live, joiner...)
		}
		w.await("all tables", 40*time.Second, func() error { return agreeFully(live) })
	})
}
