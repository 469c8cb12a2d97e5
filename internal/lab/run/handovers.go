package run

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/fleet"
	"github.com/murmur-search/murmur/internal/lab/history"
)

// handoverWatch is the hand-overs that the busy terms' homes have made, as their disks show.
type handoverWatch struct {
	mu   sync.Mutex
	seen []handover
}

type handover struct {
	shard.Handover
	term shard.Term
	at   time.Duration
}

// replicasOf returns the peers that should be a shard's replicas, whether they are up or not.
func (r *runner) replicasOf(s shard.Shard) []*fleet.Peer {
	members := r.ringFrom(s.Position())
	return members[:min(len(members), ring.Replicas)]
}

func (r *runner) ringFrom(at ring.Position) []*fleet.Peer {
	c := takeCensus(r.fleet)
	first, _ := slices.BinarySearch(c.places, float64(at)/(1<<64))
	return slices.Concat(c.members[first:], c.members[:first])
}

// ascendDisk calls f with the IDs that a peer has synced in a shard, from one order to another, until it returns false.
func ascendDisk(p *fleet.Peer, s shard.Shard, first, last uint64, f func(posting.ID) bool) {
	copied := p.Disk.(*fleet.MemoryDisk).Device().Snapshot().Open()
	defer copied.Close()
	from, to := shard.KeyAt(s.Position(), posting.FirstAt(first)), shard.KeyAt(s.Position(), posting.LastAt(last))
	_ = copied.View(func(tx store.Reader) error { // a copy in memory cannot fail
		tx.Ascend(store.Postings, from[:], to[:], func(key, _ []byte) bool {
			_, id := shard.SplitKey(key)
			return f(id)
		})
		return nil
	})
}

func handoversOn(p *fleet.Peer, s shard.Shard) (held []shard.Handover) {
	ascendDisk(p, s, math.MaxUint64, math.MaxUint64, func(id posting.ID) bool {
		h, _ := shard.HandoverOf(id)
		held = append(held, h)
		return true
	})
	return held
}

// recordsOn returns the orders of the first records that a peer has in a range of a shard.
func recordsOn(p *fleet.Peer, s shard.Shard, in shard.Range, most int) (orders []uint64) {
	ascendDisk(p, s, in.Start, min(in.Last(), shard.Top().Order()), func(id posting.ID) bool {
		orders = append(orders, id.Order())
		return len(orders) < most
	})
	return orders
}

// watchHandovers notes roughly when each is made. Its first look, before the traffic, finds those that were loaded.
func (r *runner) watchHandovers() {
	r.lookForHandovers()
	r.weather.Go(func() {
		for r.until(max(0, r.now())+time.Second) && r.now() < r.Settings.For {
			r.lookForHandovers()
		}
	})
}

// lookForHandovers returns all that have been made since the traffic began.
func (r *runner) lookForHandovers() []handover {
	w := &r.handovers
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, name := range r.load.BusyTerms() {
		term := shard.Word(name)
		for _, p := range r.replicasOf(term.Shard) {
			for _, h := range handoversOn(p, term.Shard) {
				if p.Behaviour == "" && !slices.ContainsFunc(w.seen, func(s handover) bool { return s.term == term && s.Handover == h }) {
					w.seen = append(w.seen, handover{h, term, r.now()})
				}
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(w.seen), func(h handover) bool { return h.at <= 0 })
}

// underWay reports whether a hand-over's lanes are taking new posts, or some replica has yet to drop what it covers.
func (r *runner) underWay(h handover) bool {
	return h.Range.Contains(posting.OrderAt(time.Now())) || slices.ContainsFunc(r.replicasOf(h.term.Shard), func(p *fleet.Peer) bool {
		return len(recordsOn(p, h.term.Shard, h.Range, 1)) > 0
	})
}

// recordHandovers says what has come of each hand-over.
func (r *runner) recordHandovers() {
	all := r.lookForHandovers()
	for _, h := range all {
		home := h.term.Shard
		entry := history.Handover{At: h.at, Term: h.term.Name, Left: r.heldByQuorum(home, h.Range)}
		entry.Lanes = h.Lanes()
		for _, p := range r.replicasOf(home) {
			if slices.Contains(handoversOn(p, home), h.Handover) {
				entry.Holders++
			}
		}
		for _, child := range home.Children(h.Handover) {
			entry.Moved += r.heldByQuorum(child, h.Range)
		}
		entry.Rival = slices.ContainsFunc(all, func(other handover) bool {
			return other.term == h.term && other.at <= h.at && other != h && other.Range.Overlaps(h.Range.Start, h.Range.Last())
		})
		r.rec.Add(entry)
	}
}

// heldByQuorum is how many records in a range three of a shard's replicas each have at least.
func (r *runner) heldByQuorum(s shard.Shard, in shard.Range) int {
	counts := make([]int, ring.Replicas)
	for i, p := range r.replicasOf(s) {
		counts[i] = len(recordsOn(p, s, in, math.MaxInt))
	}
	slices.Sort(counts)
	return counts[ring.Replicas-ring.Quorum]
}
