package run

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/lab/fleet"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/scenario"
)

// searchedPeers is how far along the ring a range's copies are looked for.
const searchedPeers = 4 * ring.Replicas

// census is the ring at one moment. A range is the arc that ends at one member.
type census struct {
	members []*fleet.Peer
	places  []float64
}

// seesRanges reports whether the lab can look inside every replica.
func (r *runner) seesRanges() bool { return r.Settings.Mode != scenario.Process && len(r.Hosts) == 0 }

func takeCensus(f *fleet.Fleet) census {
	var c census
	for _, p := range f.Ring() {
		if place, ok := p.Place(); ok {
			c.members, c.places = append(c.members, p), append(c.places, place)
		}
	}
	return c
}

// middle is a point inside the range that ends at the i-th member. i may be negative.
func (c census) middle(i int) float64 {
	n := len(c.places)
	from, to := c.places[((i-1)%n+n)%n], c.places[(i%n+n)%n]
	return math.Mod(from+math.Mod(to-from+1, 1)/2, 1)
}

// copies counts the peers that serve a point as caught-up replicas. A nap takes a copy away at once,
// and a stall once the lease has lapsed. stalled counts the replicas that are lacking for that reason.
func (c census) copies(point float64) (serving, stalled int) {
	position := ring.Position(point*(1<<63)) << 1
	first, _ := slices.BinarySearch(c.places, point)
	for i := 0; i < min(searchedPeers, len(c.members)) && serving < ring.Replicas; i++ {
		p := c.members[(first+i)%len(c.members)]
		if n := nodeOf(p.Session()); n != nil && !p.Asleep() {
			if named, ok := n.Serving(position); ok {
				serving++
			} else if !p.Awake() && slices.Contains(named, n.Client().Endpoint.ID()) {
				stalled++
			}
		}
	}
	return serving, min(stalled, ring.Replicas-serving)
}

func (c census) whole(point float64) bool {
	serving, _ := c.copies(point)
	return serving == ring.Replicas
}

func (s *sampler) sampleCopies(at time.Duration) {
	if !s.seesRanges() {
		return
	}
	c := takeCensus(s.fleet)
	if len(c.members) == 0 {
		return
	}
	sample, absent, allStalled := history.Copies{At: at}, 0, 0
	for i := range c.members {
		serving, stalled := c.copies(c.middle(i))
		sample.Ranges[serving]++
		absent, allStalled = absent+ring.Replicas-serving, allStalled+stalled
	}
	places := float64(ring.Replicas * len(c.members))
	s.rec.Add(sample, history.Gauge{At: at, Name: history.SilentReplicas, Value: float64(absent) / places},
		history.Gauge{At: at, Name: history.AbsentReplicas, Value: float64(absent-allStalled) / places})
	s.losses.review(s.runner, c)
}

// lossWatch follows the ranges of departed peers until each has five copies again.
type lossWatch struct {
	mu     sync.Mutex
	losses []*loss
	latest census // at most a second old
}

type loss struct {
	history.Loss
	place float64
	short []float64 // a point in each range that has not been whole since
}

// watch must be called just before the peer leaves.
func (w *lossWatch) watch(r *runner, p *fleet.Peer) {
	if !r.seesRanges() {
		return
	}
	place, placed := p.Place()
	status, err := p.Status(r.ctx)
	if !placed || err != nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	at, found := slices.BinarySearch(w.latest.places, place)
	if !found {
		w.latest = takeCensus(r.fleet)
		if at, found = slices.BinarySearch(w.latest.places, place); !found {
			return // another fault has just taken it
		}
	}
	l := &loss{Loss: history.Loss{At: r.now(), Peer: p.Index, Bytes: status.StoreBytes}, place: place}
	for back := range ring.Replicas {
		l.short = append(l.short, w.latest.middle(at-back))
	}
	w.losses = append(w.losses, l)
}

func (w *lossWatch) review(r *runner, c census) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.latest = c
	w.losses = slices.DeleteFunc(w.losses, func(l *loss) bool {
		if _, listed := slices.BinarySearch(c.places, l.place); listed {
			return false // the census is from before it left
		}
		l.short = slices.DeleteFunc(l.short, c.whole)
		if l.Took, l.Restored = r.now()-l.At, len(l.short) == 0; l.Restored {
			r.rec.Add(l.Loss)
		}
		return l.Restored
	})
}

// giveUp records the losses that the run ends without seeing made good.
func (w *lossWatch) giveUp(r *runner) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, l := range w.losses {
		r.rec.Add(l.Loss)
	}
}
