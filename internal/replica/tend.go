package replica

import (
	"math"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
)

// handOver stores our own decision. Fellow replicas come to it themselves or copy it, and nobody
// relies on it before a quorum has it.
func (k *handoverKeeper) handOver(s shard.Shard, h shard.Handover) bool {
	err := k.r.keep([]shard.Entry{{Shard: s, Handover: h}}, false)
	if err != nil {
		k.r.Log.Warn("cannot store a hand-over", "error", err)
	}
	return err == nil
}

// contents is a shard's records, parted by whether they have been handed over.
type contents struct {
	shard     shard.Shard
	handovers []shard.Handover
	own       []uint64
	handed    []posting.ID
}

func (k *handoverKeeper) contentsOf(s shard.Shard) (c contents, err error) {
	c.shard = s
	err = k.r.Store.View(func(tx store.Reader) error {
		c.handovers = handovers(tx, s.Position(), 0, math.MaxUint64)
		// Both come latest first, so a hand-over that starts above a record is passed for good.
		ahead := c.handovers
		descend(tx, s.Position(), posting.ID{}, shard.Top(), func(id posting.ID, _ shard.Value) bool {
			order := s.OrderOf(id)
			for len(ahead) > 0 && ahead[0].Range.Start > order {
				ahead = ahead[1:]
			}
			if len(ahead) > 0 && ahead[0].Range.Contains(order) {
				c.handed = append(c.handed, id)
			} else {
				c.own = append(c.own, order)
			}
			return true
		})
		return nil
	})
	slices.Reverse(c.own)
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
	if h, full := s.NextHandover(c.own, c.handovers); full && k.handOver(s, h) {
		return 0 // storing it has put the shard on the agenda again
	}
	if len(c.handed) > 0 {
		k.draining.add(s, drainPause(st.rank))
	}
	if st.rank >= ring.Replicas {
		return 0
	}
	return k.watchLanes(s, c.handovers)
}
