package replica

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/hot/handover"
)

// contentsOf lists no records of a shard whose summary shows that it has room, or that may not split.
func (k *handoverKeeper) contentsOf(s shard.Shard) (handover.Contents, error) {
	at := s.Position()
	c := handover.Contents{Shard: s, Capacity: k.limits.CapacityOf(s), Handovers: k.handoversOf(s)}
	held, err := k.r.index.Summary(shard.KeyAt(at, posting.ID{}), shard.KeyAt(at, shard.Top()))
	if err != nil || int(held.Count) <= c.Capacity || !k.ownsPosition(s) {
		return c, err
	}
	c.Orders = make([]uint64, 0, held.Count)
	err = k.r.Store.View(func(tx store.Reader) error {
		descendShard(tx, s, posting.ID{}, shard.Top(), func(id posting.ID, _ shard.Value) bool {
			c.Orders = append(c.Orders, s.OrderOf(id))
			return true
		})
		return nil
	})
	slices.Reverse(c.Orders)
	return c, err
}

// tend keeps one shard within its size and write rate.
func (k *handoverKeeper) tend(s shard.Shard) (again time.Duration) {
	st := k.r.table.Load().at(s.Position())
	if st == nil || !st.held() {
		return 0
	}
	if !st.Fresh(k.r.Clock.Elapsed()) {
		return 2 * beat // decisions on half of the data would differ from the others'
	}
	c, err := k.contentsOf(s)
	if err != nil {
		return 0
	}
	if h, full := c.Split(); full && st.rank < ring.Replicas && !k.propose(s, h) {
		k.tending.add(s, beat) // by then the fellows have the same records
	}
	if len(k.handedOver(s, c.Handovers, shard.Top(), 1)) > 0 {
		k.draining.add(s, drainPause(st.rank))
	}
	return k.watchLanes(s, c.Handovers, st.rank < ring.Replicas)
}
