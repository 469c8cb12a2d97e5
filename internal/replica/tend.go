package replica

import (
	"math"
	"time"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/replica/handover"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
)

func (k *handoverKeeper) contentsOf(s shard.Shard) (c handover.Contents, err error) {
	c.Shard = s
	err = k.r.Store.View(func(tx store.Reader) error {
		c.Handovers = handovers(tx, s.Position(), 0, math.MaxUint64)
		descend(tx, s.Position(), posting.ID{}, shard.Top(), func(id posting.ID, _ shard.Value) bool {
			c.Records = append(c.Records, id)
			return true
		})
		return nil
	})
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
	if _, handed := c.Part(); len(handed) > 0 {
		k.draining.add(s, drainPause(st.rank))
	}
	if st.rank >= ring.Replicas {
		return 0
	}
	return k.watchLanes(s, c.Handovers)
}
