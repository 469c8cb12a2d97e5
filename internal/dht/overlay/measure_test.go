package overlay

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
)

var (
	measured     = flag.Int("members", 0, "run the measurements, with this many members")
	sparseTables = flag.Bool("sparse", false, "measure a blackout among tables of four times the root of the members")
)

// measure runs a story that is too slow for every test run, and logs figures in virtual time.
func measure(t *testing.T, story func(w *world, members int)) {
	if *measured == 0 {
		t.Skip("needs -members")
	}
	simulate(t, 41, func(w *world) { story(w, *measured) })
}

func TestMeasureBurst(t *testing.T) {
	measure(t, func(w *world, members int) {
		w.quiet = true
		w.grow(members, false)
		w.await("all joined", 20*time.Second+time.Duration(members)*20*time.Millisecond, func() error { return joined(w.peers) })
		w.await("then the ring closed", 30*time.Second+time.Duration(members)*30*time.Millisecond, func() error { return agreeNearby(w.peers) })
		w.await("then all tables were exact", 3*time.Minute, func() error { return agreeFully(w.peers) })
	})
}

func TestMeasureIdle(t *testing.T) {
	measure(t, func(w *world, members int) {
		w.quiet = true
		w.prepared(members, members/10)
		time.Sleep(30 * time.Second)
		bits := w.upkeep(time.Minute)
		w.t.Logf("%+v: a member sends %.0f bit/s, a client %.2f MB a day",
			w.peers[0].Sizes(), mean(bits[:members]), mean(bits[members:])/8*86400/1e6)
		if err := agreeFully(w.peers[:members]); err != nil {
			w.t.Error(err)
		}
	})
}

// upkeep returns each peer's Membership traffic over the coming span, in bits a second.
func (w *world) upkeep(span time.Duration) []float64 {
	bits := make([]float64, len(w.peers))
	for _, sign := range []float64{-1, 1} {
		for i, p := range w.peers {
			bits[i] += sign * float64(p.endpoint.Stats().BytesSent[transport.Membership]) * 8 / span.Seconds()
		}
		time.Sleep(span * time.Duration(btoi(sign < 0)))
	}
	return bits
}

func mean(values []float64) (m float64) {
	for _, v := range values {
		m += v / float64(len(values))
	}
	return m
}

// disturb keeps a share of the peers in a state, for spells of least to most.
func (w *world) disturb(ctx context.Context, peers []*peer, busy *sync.Map, state simnet.State, share float64, least, most time.Duration) {
	const tick = 100 * time.Millisecond
	rng := rand.New(rand.NewPCG(uint64(state), 0))
	rate := share * float64(len(peers)) * float64(tick) / float64((least+most)/2)
	for owed := share * float64(len(peers)) / 2; async.Sleep(ctx, tick); owed += rate {
		for owed >= 1 {
			p := peers[rng.IntN(len(peers))]
			if _, taken := busy.LoadOrStore(p, state); taken {
				continue
			}
			owed--
			p.host.SetState(state)
			time.AfterFunc(least+time.Duration(rng.Int64N(int64(most-least))), func() {
				p.host.SetState(simnet.Awake)
				busy.Delete(p)
			})
		}
	}
}

func TestMeasureStorm(t *testing.T) {
	measure(t, func(w *world, members int) {
		w.prepared(members, 20)
		ctx, cancel := context.WithCancel(w.t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		var busy sync.Map
		running.Go(func() {
			w.disturb(ctx, w.peers[:members], &busy, simnet.Frozen, 0.05, 2*time.Second, 10*time.Second)
		})
		running.Go(func() { w.disturb(ctx, w.peers[:members], &busy, simnet.Asleep, 0.15, 30*time.Second, 5*time.Minute) })
		time.Sleep(90 * time.Second)
		running.Go(func() { w.t.Logf("a member sends %.0f bit/s", mean(w.upkeep(time.Minute)[:members])) })

		var mu sync.Mutex
		var waits [2][]time.Duration
		var routes, exact, looks, lapsed int
		for i := range 3000 {
			time.Sleep(20 * time.Millisecond)
			p := w.peers[w.rng.IntN(members)]
			if _, away := busy.Load(p); !away {
				looks, lapsed = looks+1, lapsed+btoi(p.Standing().Level != standing.Whole)
			}
			pos, from := w.position(), w.peers[members+i%20]
			truth := w.replicasAt(pos, &busy)
			running.Go(func() {
				took, answers := from.timeRoutes(pos)
				mu.Lock()
				defer mu.Unlock()
				waits[0], waits[1] = append(waits[0], took[0]), append(waits[1], took[1])
				for _, r := range answers {
					routes, exact = routes+1, exact+btoi(slices.Equal(r.Peers[:ring.Replicas], truth))
				}
			})
		}
		time.Sleep(3 * time.Second)
		mu.Lock()
		defer mu.Unlock()
		for i, took := range waits {
			slices.Sort(took)
			w.t.Logf("route %d: p50 %v, p99 %v, slowest %v", i+1, took[len(took)/2], took[len(took)*99/100], took[len(took)-1])
		}
		w.t.Logf("%.1f%% of routes name the replicas' own five; %d of %d running members not whole", 100*float64(exact)/float64(routes), lapsed, looks)
		if lapsed*100 > looks {
			w.t.Error("the storm costs standing")
		}
	})
}

// replicasAt returns the replicas of pos according to the nearest member that is running.
func (w *world) replicasAt(pos ring.Position, busy *sync.Map) []peerid.Peer {
	var nearest *peer
	for _, p := range w.peers {
		if _, away := busy.Load(p); !away && p.IsMember() && p.Standing().Level == standing.Whole &&
			(nearest == nil || p.self.Pos-pos < nearest.self.Pos-pos) {
			nearest = p
		}
	}
	return peersOf(nearest.View().Successors(pos, ring.Replicas))
}

// timeRoutes waits for two routes, as a search does.
func (p *peer) timeRoutes(pos ring.Position) (took [2]time.Duration, routes []Route) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	began := time.Now()
	took = [2]time.Duration{2 * time.Second, 2 * time.Second}
	for r := range p.Route(ctx, pos, RouteOptions{}) {
		took[len(routes)] = time.Since(began).Round(time.Millisecond)
		if routes = append(routes, r); len(routes) == len(took) {
			break
		}
	}
	return took, routes
}

// TestMeasureBlackout logs the standing of those who outlive a third of the members, in the storm.
func TestMeasureBlackout(t *testing.T) {
	measure(t, func(w *world, members int) {
		w.rules.Sparse = *sparseTables
		w.prepared(members, 0)
		ctx, cancel := context.WithCancel(w.t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		var busy sync.Map
		lost, kept := w.peers[:members/3], w.peers[members/3:]
		time.Sleep(30 * time.Second)
		for _, peers := range [][]*peer{lost, kept} {
			running.Go(func() { w.disturb(ctx, peers, &busy, simnet.Frozen, 0.05, 2*time.Second, 10*time.Second) })
			running.Go(func() { w.disturb(ctx, peers, &busy, simnet.Asleep, 0.15, 30*time.Second, 5*time.Minute) })
		}
		time.Sleep(70 * time.Second)
		for step := -2; step < 10; step++ {
			if step == 0 {
				for _, p := range lost {
					p.host.Unplug()
				}
			}
			bits := mean(w.upkeep(15 * time.Second)[members/3:])
			var levels [3]int
			borrowers, broken := 0, 0
			for _, p := range kept {
				if _, away := busy.Load(p); !away {
					stands := p.Standing()
					levels[stands.Level]++
					borrowers, broken = borrowers+btoi(stands.Enrolled == 0), broken+btoi(stands.Breaks > 0)
				}
			}
			p := kept[slices.IndexFunc(kept, func(p *peer) bool { _, away := busy.Load(p); return !away })]
			p.mu.Lock()
			w.t.Logf("%4d s: cut off, split and whole %v; %d borrow, %d have had a break; %.0f bit/s; one baseline is %v",
				15*(step+1), levels, borrowers, broken, bits, p.baseline())
			p.mu.Unlock()
		}
	})
}
