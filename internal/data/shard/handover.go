package shard

import (
	"math"
	"slices"
	"sort"

	"github.com/murmur-search/murmur/internal/data/posting"
)

// Range is the orders that share their first Depth bits with Start. Ranges nest or are disjoint.
type Range struct {
	Start uint64 `cbor:"1,keyasint,omitzero"`
	Depth uint8  `cbor:"2,keyasint,omitzero"`
}

// RangeAt returns the range of the given depth that holds order.
func RangeAt(order uint64, depth uint8) Range {
	return Range{Start: order &^ (math.MaxUint64 >> depth), Depth: depth}
}

// Last is the greatest order in the range.
func (r Range) Last() uint64 { return r.Start | math.MaxUint64>>r.Depth }

// Contains reports whether order lies in the range.
func (r Range) Contains(order uint64) bool { return r.Start <= order && order <= r.Last() }

// Overlaps reports whether the range shares an order with first..last.
func (r Range) Overlaps(first, last uint64) bool { return r.Start <= last && first <= r.Last() }

func (r Range) valid() bool { return r.Depth <= 64 && r == RangeAt(r.Start, r.Depth) }

// Handover is the grow-only fact that a shard's records in a range may be found in other shards:
// one child, or some lanes. Readers read those as well, so no hand-over can hide a record.
type Handover struct {
	_     struct{} `cbor:",toarray"`
	Range Range
	Width uint8
	// LaneBits is set only in what earlier releases stored: see turns.go.
	LaneBits uint8
}

// LongestChain counts a lane, and then one hand-over for each bit of an ID.
const LongestChain = 1 + 64*idWords

// Allows reports whether s could make this hand-over. Each goes deeper, so chains of them end.
func (s Shard) Allows(h Handover) bool {
	_, within := s.divided()
	if s.Content() == Claims || !h.Range.valid() || h.Range.Depth <= within.Depth || !within.Contains(h.Range.Start) {
		return false
	}
	if h.LaneBits > 0 {
		return s.allowsTurns(h)
	}
	return h.Width == 0 || s.takesLanes() && h.Range.Depth == EpochDepth && h.Width <= MaxWidth
}

// Child returns the shard to which s hands the records of this order.
func (s Shard) Child(h Handover, order uint64) Shard {
	s.Tie, _ = s.divided()
	s.Range = h.Range
	if h.Width > 0 {
		s.Lane = laneFor(order, h.Width)
	} else if h.LaneBits > 0 {
		s.LaneBits, s.Lane = h.LaneBits, laneOf(order, h.LaneBits)
	}
	return s
}

// Children returns every shard that a hand-over leads to.
func (s Shard) Children(h Handover) []Shard {
	if h.IsClosure() {
		return nil
	}
	children := slices.Repeat([]Shard{s.Child(h, 0)}, max(h.Lanes(), 1))
	for i := range h.Lanes() {
		children[i].Lane = uint8(i) + min(h.Width, 1) // those that take turns count from 0
	}
	return children
}

// Covering returns the hand-overs that contain order. The first is the one that takes new
// records: the widest, then the one with most lanes.
func Covering(handovers []Handover, order uint64) []Handover {
	var covering []Handover
	for _, h := range handovers {
		if h.Range.Contains(order) {
			covering = append(covering, h)
		}
	}
	slices.SortFunc(covering, func(a, b Handover) int {
		if a.Range.Depth != b.Range.Depth {
			return int(a.Range.Depth) - int(b.Range.Depth)
		}
		return b.Lanes() - a.Lanes()
	})
	return covering
}

// Ways returns those of some hand-overs that lead an ID on from s, as Covering does. Of widths that lead it to the same
// lane, only the greatest is among them.
func (s Shard) Ways(handovers []Handover, id posting.ID) []Handover {
	ways := slices.DeleteFunc(Covering(handovers, s.OrderOf(id)), func(h Handover) bool { return !s.Allows(h) })
	return slices.CompactFunc(ways, func(a, b Handover) bool { return s.Child(a, id.Order()) == s.Child(b, id.Order()) })
}

// NextHandover decides what an overfull shard hands over: the widest range around its oldest
// record that holds at most half of its capacity and overlaps no earlier hand-over. orders are those
// of the records that no hand-over covers, ascending. Replicas with the same oldest records
// decide alike, so they need not confer.
func (s Shard) NextHandover(orders []uint64, earlier []Handover, capacity int) (Handover, bool) {
	if len(orders) <= capacity {
		return Handover{}, false
	}
	leaving := capacity / 2
	if s.IsTied() {
		leaving = capacity / 8 // ties come in any order and fill every child, so halves would make a deep tree
	}
	return s.oldestRange(orders[0], orders[leaving], earlier)
}

// oldestRange finds the widest free range that holds the order oldest and not the order kept.
func (s Shard) oldestRange(oldest, kept uint64, earlier []Handover) (Handover, bool) {
	if s.Content() == Claims {
		return Handover{}, false
	}
	_, within := s.divided()
	for depth := within.Depth + 1; depth <= 64; depth++ {
		r := RangeAt(oldest, depth)
		small := depth == 64 || !r.Contains(kept)
		if small && !slices.ContainsFunc(earlier, func(h Handover) bool { return h.Range.Overlaps(r.Start, r.Last()) }) {
			return Handover{Range: r}, true
		}
	}
	return Handover{}, false
}

// Part is one shard of a term at rest: it holds the records from First up to End of the list given to Layout.
type Part struct {
	Shard      Shard
	First, End int
	Handovers  []Handover
}

// Layout returns the shards that a term ends up with when n records with ascending orders are
// published to it. It looks at only a few orders for each shard, and leaves ties for replicas to divide.
func Layout(home Shard, capacity, n int, order func(i int) uint64) []Part {
	var parts []Part
	rest := Part{Shard: home, End: n}
	for n-rest.First > capacity {
		// Ranges leave in ascending order, so only the last can overlap the next.
		last := rest.Handovers[max(len(rest.Handovers)-1, 0):]
		h, ok := home.oldestRange(order(rest.First), order(rest.First+capacity/2), last)
		if !ok {
			break
		}
		end := sort.Search(n, func(i int) bool { return order(i) > h.Range.Last() })
		parts = append(parts, Part{Shard: home.Child(h, 0), First: rest.First, End: end})
		rest.First, rest.Handovers = end, append(rest.Handovers, h)
	}
	return append(parts, rest)
}
