package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/reconcile"
)

// sparePasses is how often one sweep asks for the result of a comparison. The next sweep starts afresh.
const sparePasses = 6

// dropSpare drops as much of a copy outside the window as comparisons show that its replicas hold. shards are those in it.
func (s *sweeper) dropSpare(unused span, shards []shard.Shard) error {
	first, last := shard.KeyAt(unused.Lo, posting.ID{}), lastKeyAt(unused.Hi)
	before, err := s.index.Summary(first, last)
	if err != nil || before.Count == 0 {
		return err
	}
	t := s.newTour(s.retired)
	shown := t.pass(spans{unused})
	for n := 1; n < sparePasses && len(shown.pending) > 0 && async.Sleep(s.ctx, time.Duration(n)*beat); n++ {
		shown = t.pass(spans{unused})
	}
	if after, err := s.index.Summary(first, last); err != nil || after != before {
		return err // the window has been back, so they may not have seen it all
	}
	for _, gone := range shown.spare {
		if err := s.dropSpan(gone); err != nil {
			return err
		}
	}
	lacking := spans{unused}.minus(shown.held...).minus(shown.pending...)
	s.refused = s.refused.plus(lacking...)
	for _, in := range shards {
		if at := in.Position(); lacking.overlaps(span{Lo: at, Hi: at}) {
			if err := s.dropHandedOver(in); err != nil {
				return err
			}
		}
	}
	return nil
}

// dropHandedOver drops the records that a shard's replicas lack because they have since moved them, once a quorum of the child has them.
func (s *sweeper) dropHandedOver(parent shard.Shard) error {
	agreed := ofQuorum(handoversOn(s.Survey(s.ctx, parent, 0, math.MaxUint64, transport.Repair, nil)))
	slices.SortFunc(agreed, func(a, b shard.Handover) int { return cmp.Compare(b.Range.Last(), a.Range.Last()) })
	for at := parent.Position(); ; {
		records := s.handovers.handedOver(parent, agreed, shard.Top(), drainSlice)
		moved := s.handovers.moveAll(parent, agreed, records, window)
		if len(moved) == 0 || s.table.Load().at(at) != nil {
			return nil
		}
		if err := s.forget(span{Lo: at, Hi: at}); err != nil {
			return err
		}
		if err := s.drop(moved); err != nil {
			return err
		}
	}
}

func (s *sweeper) dropSpan(gone span) error {
	if err := s.forget(gone); err != nil {
		return err
	}
	for s.ctx.Err() == nil {
		if s.table.Load().spans().overlaps(gone) {
			return nil
		}
		var batch []reconcile.Item
		err := storedSet{s.Store}.Ascend(shard.KeyAt(gone.Lo, posting.ID{}), lastKeyAt(gone.Hi), func(item reconcile.Item) bool {
			batch = append(batch, item)
			return len(batch) < dropBatch
		})
		if err != nil || len(batch) == 0 {
			return err
		}
		if err := s.drop(batch); err != nil {
			return err
		}
		// If the window has come back meanwhile, what was compared there must be compared again.
		s.mu.Lock()
		for _, p := range s.partners {
			p.covered = p.covered.minus(gone)
		}
		s.mu.Unlock()
	}
	return nil
}
