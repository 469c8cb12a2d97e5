package replica

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// Rates are new posts a second.
const (
	// hotRate is the most that a home shard takes before it spreads a term over lanes.
	hotRate = 36
	// laneRate is the most that a lane is meant to take, and below coolRate a term goes home again.
	laneRate = 30
	coolRate = 18

	watchEvery = 4 * time.Second
	// renewBefore is how long before its lanes end a term that is still hot gets the next ones.
	renewBefore = 20 * time.Second
	// watchSpan is one turn of the most lanes there can be.
	watchSpan = 1 << 23
)

// writeHeat counts the new posts that each home shard has taken in the current second.
type writeHeat struct {
	mu     sync.Mutex
	second int64
	shards map[ring.Position]*secondOfWrites
}

type secondOfWrites struct {
	first time.Time
	count int
}

// note counts a write, and returns the shard's rate when the count reaches hotRate.
func (h *writeHeat) note(at ring.Position, now time.Time) (rate float64, hot bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if now.Unix() != h.second {
		h.second, h.shards = now.Unix(), map[ring.Position]*secondOfWrites{}
	}
	s := h.shards[at]
	if s == nil {
		s = &secondOfWrites{first: now}
		h.shards[at] = s
	}
	s.count++
	// A burst from one writer's queue says little about the rate; the watch corrects an underestimate.
	return hotRate / max(now.Sub(s.first).Seconds(), 0.1), s.count == hotRate
}

func (h *writeHeat) count(at ring.Position) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	if s := h.shards[at]; s != nil {
		return s.count
	}
	return 0
}

// plausible reports whether our own sight of a term bears out another replica's lanes. Replicas
// that estimate its rate differently then all end up with each other's.
func (r *Replica) plausible(s shard.Shard, h shard.Handover) bool {
	if h.LaneBits == 0 {
		return false
	}
	if r.heat.count(s.Home) >= hotRate/2 && h.Range.Contains(posting.OrderAt(r.Clock.Now())) && h.LaneBits <= laneBitsFor(10*hotRate) {
		return true
	}
	return slices.ContainsFunc(r.handoversAt(s, h.Range.Start), func(own shard.Handover) bool {
		return own.LaneBits > 0 && h.LaneBits <= max(own.LaneBits, laneBitsFor(10*hotRate))
	})
}

// laneBitsFor goes in steps of four lanes, so that replicas with close estimates decide alike.
func laneBitsFor(rate float64) uint8 {
	bits := uint8(2)
	for bits < shard.MaxLaneBits && rate > float64(int(laneRate)<<bits) {
		bits += 2
	}
	return bits
}

func (r *Replica) noteWrite(e *shard.Entry) {
	if e.Record.Kind != posting.Post || !e.Shard.IsHome() || !r.recent(e.Record.ID) {
		return
	}
	now := r.Clock.Now()
	if rate, hot := r.heat.note(e.Shard.Home, now); hot {
		r.handOver(e.Shard, shard.Handover{Range: shard.RangeAt(posting.OrderAt(now), shard.LaneDepth), LaneBits: laneBitsFor(rate)})
	}
}

// handOver stores our own decision. Fellow replicas come to it themselves or copy it, and nobody
// relies on it before a quorum has it.
func (r *Replica) handOver(s shard.Shard, h shard.Handover) bool {
	err := r.keep([]shard.Entry{{Shard: s, Handover: h}}, false)
	if err != nil {
		r.Log.Warn("cannot store a hand-over", "error", err)
	}
	return err == nil
}

// contents is a shard's records, parted by whether they have been handed over.
type contents struct {
	handovers []shard.Handover
	own       []uint64
	handed    []posting.ID
}

func (r *Replica) contentsOf(s shard.Shard) (c contents, err error) {
	err = r.Store.View(func(tx store.Reader) error {
		c.handovers = handovers(tx, s.Position(), 0, math.MaxUint64)
		// Both come latest first, so a hand-over that starts above a record is passed for good.
		ahead := c.handovers
		descend(tx, s.Position(), posting.ID{}, shard.Top(), func(id posting.ID, _ shard.Value) bool {
			for len(ahead) > 0 && ahead[0].Range.Start > id.Order() {
				ahead = ahead[1:]
			}
			if len(ahead) > 0 && ahead[0].Range.Contains(id.Order()) {
				c.handed = append(c.handed, id)
			} else {
				c.own = append(c.own, id.Order())
			}
			return true
		})
		return nil
	})
	slices.Reverse(c.own)
	return c, err
}

// tend keeps one shard within its size and write rate.
func (r *Replica) tend(s shard.Shard) (again time.Duration) {
	st := r.table.Load().at(s.Position())
	if st == nil || !st.held() {
		return 0
	}
	if !st.Fresh(r.Clock.Elapsed()) {
		return 2 * beat // decisions on half of the data would differ from the others'
	}
	c, err := r.contentsOf(s)
	if err != nil {
		return 0
	}
	if h, full := s.NextHandover(c.own, c.handovers); full && r.handOver(s, h) {
		return 0 // storing it has put the shard on the agenda again
	}
	if len(c.handed) > 0 {
		r.draining.add(s, drainPause(st.rank))
	}
	if st.rank >= ring.Replicas {
		return 0
	}
	return r.watchLanes(s, c.handovers)
}

// watchLanes measures a hot term by one of its lanes, since writers skip the home. It adds lanes
// if the term has grown hotter, and the next range's if it is still hot.
func (r *Replica) watchLanes(home shard.Shard, all []shard.Handover) (again time.Duration) {
	now := posting.OrderAt(r.Clock.Now())
	current := shard.Covering(all, now)
	if len(current) == 0 || current[0].LaneBits == 0 {
		return 0
	}
	lanes := current[0]
	last := now - uint64(time.Second.Microseconds())
	first := max(lanes.Range.Start, last-watchSpan+1)
	if first+watchSpan/4 > last {
		return watchEvery
	}
	children := home.Children(lanes)
	pages := r.Survey(r.ctx, children[r.Rand.IntN(len(children))], first, last, transport.Publish, nil)
	if pages == nil {
		return watchEvery
	}
	slices.SortFunc(pages, func(a, b wire.Page) int { return int(a.Scanned) - int(b.Scanned) })
	rate := float64(pages[len(pages)/2].Scanned) * float64(len(children)) / (float64(last-first) / 1e6)

	if bits := laneBitsFor(rate); bits > lanes.LaneBits {
		r.handOver(home, shard.Handover{Range: lanes.Range, LaneBits: bits})
	}
	next := lanes.Range.Last() + 1
	if next-now < uint64(renewBefore.Microseconds()) && rate >= coolRate && len(shard.Covering(all, next)) == 0 {
		r.handOver(home, shard.Handover{Range: shard.RangeAt(next, shard.LaneDepth), LaneBits: laneBitsFor(rate)})
	}
	return watchEvery
}
