package replica

import (
	"slices"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot/notice"
)

const disputesAtOnce = 4

// mayLack reports whether a shard's records may lie in children to which its hand-overs do not lead.
func (k *handoverKeeper) mayLack(s shard.Shard) bool { return k.isRobbed(s) || k.isDisputed(s) }

func (k *handoverKeeper) isDisputed(s shard.Shard) bool {
	if !k.anyDisputed.Load() {
		return false
	}
	k.r.mu.Lock()
	defer k.r.mu.Unlock()
	return k.offers.Flags(s)
}

// settleDisputes begins to copy the children of those that are due. It needs Replica.mu.
func (k *handoverKeeper) settleDisputes() {
	for k.anyDisputed.Store(k.offers.AnyDisputed()); k.settling < disputesAtOnce; k.settling++ {
		e, ok := k.offers.NextDispute(k.r.Clock.Elapsed())
		if !ok {
			return
		}
		k.r.workers.Go(func() {
			all := k.copyChildren(e.Shard, e.Handover)
			k.r.mu.Lock()
			defer k.r.mu.Unlock()
			k.settling--
			k.offers.Copied(e.Shard, e.Handover, all, k.r.Clock.Elapsed())
		})
	}
}

// copyChildren reports whether the shard now has all that they will ever save.
func (k *handoverKeeper) copyChildren(s shard.Shard, h shard.Handover) (all bool) {
	if k.r.table.Load().at(s.Position()) == nil {
		return true
	}
	inUse := k.mayTakePosts(s, h)
	gained := func(records int) {
		k.r.mu.Lock()
		defer k.r.mu.Unlock()
		k.offers.Gained(s, h, records)
	}
	fails := func(child shard.Shard) bool { return k.takeBack(s, child, gained) != nil }
	return !slices.ContainsFunc(s.Children(h), fails) && !inUse
}

// mayTakePosts reports whether writers may still be sent to a dispute's lanes. No quorum has the hand-over,
// so that ends with their epoch, or sooner once the last notice and the lanes' own checks of it have run out.
func (k *handoverKeeper) mayTakePosts(s shard.Shard, h shard.Handover) bool {
	if h.Lanes() == 0 || h.Range.Last() < posting.OrderAt(k.r.Clock.Now().Add(-dropAfter)) {
		return false
	}
	sameEpoch := func(lanes shard.Handover) bool { return lanes.Range == h.Range }
	named := slices.ContainsFunc(k.r.Notices.Lanes(s.Home), sameEpoch)
	k.r.mu.Lock()
	defer k.r.mu.Unlock()
	return k.offers.QuietFor(s, h, named, k.r.Clock.Elapsed()) < notice.LanesTrusted+linkReaches+dropAfter
}
