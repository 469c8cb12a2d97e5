package replica

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/reconcile"
)

const (
	sweepEvery = 10 * time.Minute
	// spareFor is how long a copy outside the window is kept. Most absences are naps, and the
	// stand-in for one nap is the stand-in for the next.
	spareFor = time.Hour
	// sampleSize is the number of stored posts that the first sweep shows to Config.Sample.
	sampleSize = 2000
	dropBatch  = 2048
	maxLapsed  = 128 * dropBatch
)

// sweeper goes through the whole store for what no event announces.
type sweeper struct {
	*Replica
	// inUse holds the window as of each of the last sweeps, the latest last.
	inUse []spans
	// retired says that the peer has become a client, and keeps nothing for a window.
	retired bool
	// refused is where the last sweep had entries that the replicas lack, and have not taken.
	refused spans
	orphans
}

func (r *Replica) sweepRegularly() {
	r.surveyStore()
	s := sweeper{Replica: r, orphans: orphans{map[shard.Shard]bool{}, make(chan struct{}, 1)}}
	for pause := time.Minute; async.Sleep(r.ctx, pause+time.Duration(r.Rand.Int64N(int64(pause/2)))); pause = sweepEvery {
		if err := s.sweep(); err != nil {
			r.Log.Warn("cannot tidy the store", "error", err)
		}
	}
}

// surveyStore rebuilds what is kept only in memory: the sample of terms, the watch on lanes, and countersignatures.
func (r *Replica) surveyStore() {
	stride, seen := r.Store.Count(store.Postings)/sampleSize+1, 0
	_ = r.Store.View(func(tx store.Reader) error { // a store that cannot be read serves no page either
		tx.Ascend(store.Postings, nil, nil, func(k, v []byte) bool {
			at, id := shard.SplitKey(k)
			if h, ok := shard.HandoverOf(id); ok {
				if r.handovers.wantCountersigned(shard.Value(v).Shard(at), h); h.Width > 0 {
					r.handovers.tending.add(shard.Shard{Home: at}, lease.Term)
				}
			}
			if seen++; seen%stride == 0 {
				if e, err := shard.Decode(k, v); err == nil && e.PostTerms() != nil {
					r.Sample(&e)
				}
			}
			return true
		})
		return nil
	})
}

func (s *sweeper) sweep() error {
	s.refused = nil
	s.visits.witnesses.forgetSilent()
	s.handovers.noteMoved(nil)
	now := s.table.Load().spans()
	const remembered = int(spareFor/sweepEvery) + 1
	s.inUse = append(s.inUse[max(len(s.inUse)-remembered+1, 0):], now)
	var kept spans
	if !s.retired && (len(s.inUse) < remembered || len(now) == 0) {
		kept = spansOf(ring.Arc{})
	}
	kept = kept.plus(slices.Concat(s.inUse...)...)

	var lapsed []reconcile.Item
	var spare []shard.Shard
	children := map[shard.Shard]posting.ID{}
	err := s.Store.View(func(tx store.Reader) error {
		var current ring.Position
		sizes := map[shard.Shard]int{} // of those at the current position
		tx.Ascend(store.Postings, nil, nil, func(k, v []byte) bool {
			at, id := shard.SplitKey(k)
			in := shard.Value(v).Shard(at)
			if at != current {
				current = at
				clear(sizes)
			}
			_, isHandover := shard.HandoverOf(id)
			if sizes[in]++; sizes[in] == 1 && !in.IsHome() && !isHandover {
				children[in] = id
			}
			switch size := sizes[in]; {
			case !kept.overlaps(span{Lo: at, Hi: at}):
				if size == 1 {
					spare = append(spare, in)
				}
			case in.Content() == shard.Claims:
				if s.gate.periodOver(id.Order()) && len(lapsed) < maxLapsed {
					lapsed = append(lapsed, reconcile.Item{Key: reconcile.Key(k), Sum: shard.Value(v).Sum()})
				}
			case isHandover || size == s.handovers.limits.CapacityOf(in)+1:
				s.handovers.tending.add(in, time.Second)
			}
			return true
		})
		return nil
	})
	if err != nil {
		return err
	}
	s.checkChildren(children)
	for batch := range slices.Chunk(lapsed, dropBatch) {
		if err := s.drop(batch); err != nil {
			return err
		}
	}
	for _, unused := range spansOf(ring.Arc{}).minus(kept...) {
		if err := s.dropSpare(unused, spare); err != nil {
			return err
		}
	}
	return nil
}
