package replica

import (
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/reconcile"
)

// Retiree is the storing side of a peer that has become a client. It takes no part in any set, and drops what it
// stored before, as far as visits show that the replicas hold it. It restores what they refuse.
type Retiree struct{ r *Replica }

// Retire starts that work. It returns nil if the store has no shards.
func Retire(cfg Config) *Retiree {
	if cfg.Store.Count(store.Postings) == 0 {
		return nil
	}
	r := &Replica{Config: cfg, self: cfg.Endpoint.ID(), changes: newChangelog(cfg.Rand.Uint32(), cfg.Store.Commits)}
	r.gate, r.handovers = newGate(r), newHandoverKeeper(r)
	r.index = reconcile.NewIndex(summarised{storedSet{cfg.Store}, &r.handovers.moved})
	r.ctx, r.audit = r.workers.Open(), newAudit(r)
	r.table.Store(&table{})
	r.serveRepair()
	r.workers.Go((&sweeper{Replica: r, retired: true}).sweepUntilEmpty)
	return &Retiree{r}
}

// Close ends the work.
func (t *Retiree) Close() { t.r.Close() }

// MayHaveLastCopy reports whether the store has entries that their replicas do not confirm.
// It asks for as long as they confirm more.
func (t *Retiree) MayHaveLastCopy(ctx context.Context) bool {
	var before spans
	for {
		left := t.r.audit.beforeStop(ctx)
		if len(left) == 0 || slices.Equal(left, before) {
			return len(left) > 0
		}
		before = left
	}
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
