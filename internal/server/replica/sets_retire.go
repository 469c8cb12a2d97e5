package replica

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/reconcile"
)

// Retire is for a peer that has become a client. It takes no part in any set, and drops what it
// stored before, as far as visits show that the replicas hold it. It restores what they refuse. stop ends that.
func Retire(cfg Config) (stop func()) {
	if cfg.Store.Count(store.Postings) == 0 {
		return func() {}
	}
	r := &Replica{Config: cfg, self: cfg.Endpoint.ID(), changes: newChangelog(cfg.Rand.Uint32(), cfg.Store.Commits)}
	r.gate, r.handovers = newGate(r), newHandoverKeeper(r)
	r.index = reconcile.NewIndex(summarised{storedSet{cfg.Store}, &r.handovers.moved})
	r.ctx = r.workers.Open()
	r.table.Store(&table{})
	r.serveRepair()
	r.workers.Go((&sweeper{Replica: r, retired: true}).sweepUntilEmpty)
	return r.Close
}

// sweepUntilEmpty tries ever less often, since a client's link may be metered.
func (s *sweeper) sweepUntilEmpty() {
	note, _ := store.Get(s.Store, store.Meta, []byte(metakey.Returned))
	pause := time.Minute
	if note != nil {
		s.visits.wentOnAlone.Store(slices.Equal(note, fromOwnSide))
		s.seeToReturn()
		pause = 0
	}
	var restored spans
	for s.Store.Count(store.Postings) > 0 && async.Sleep(s.ctx, pause) {
		pause = min(max(2*pause, time.Minute), spareFor)
		if err := s.sweep(); err != nil {
			s.Log.Warn("cannot drop the shards that this peer once stored", "error", err)
		}
		if lost := s.refused.minus(restored...); len(lost) > 0 {
			s.restore(s.ctx, lost)
			restored = restored.plus(lost...)
		}
	}
}

// forget takes a span out of a retired peer's saved table before anything there is dropped.
// If it stores again, it must not vouch for what it has acknowledged there.
func (s *sweeper) forget(gone span) error {
	if !s.retired {
		return nil // a replica drops only what has left its table
	}
	t, _, err := loadTable(s.Store, 0)
	if err != nil {
		return err
	}
	t.stretches = slices.DeleteFunc(t.stretches, func(st stretch) bool { return spans{gone}.overlaps(st.span) })
	return t.save(s.Store, s.changes.run)
}
