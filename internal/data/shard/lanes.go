package shard

import (
	"math/rand/v2"

	"github.com/murmur-search/murmur/internal/data/posting"
)

// A busy term's posts go to lanes. Its layout is one number for each epoch, its width, which only grows. A lane lies at
// the hash of term, epoch and number whatever the width, so a reader that has a wrong width still reads true lanes.

const (
	// EpochDepth makes an epoch 2^30 µs long, or 18 minutes, in which a lane at its full rate fills no shard.
	EpochDepth = 64 - 30
	// MaxWidth is the most lanes that a term has, and that a reader asks at once.
	MaxWidth = 64
)

// EpochAt returns the epoch that holds order.
func EpochAt(order uint64) Range { return RangeAt(order, EpochDepth) }

// Lanes returns the hand-over that gives a term some width in the epoch of an order.
func Lanes(order uint64, width uint8) Handover { return Handover{Range: EpochAt(order), Width: width} }

// WidthAt returns the width that a home's hand-overs give the epoch of an order. At 0 the home takes all posts.
func WidthAt(handovers []Handover, order uint64) (width uint8) {
	for _, h := range handovers {
		if h.Range.Contains(order) {
			width = max(width, h.Width)
		}
	}
	return width
}

// Lanes returns the number of lanes that a hand-over leads to, which is 0 for a plain child.
func (h Handover) Lanes() int {
	if h.LaneBits > 0 && !h.IsClosure() {
		return 1 << h.LaneBits
	}
	return int(h.Width)
}

// InLane reports whether s is a lane, or a part of one that was handed over.
func (s Shard) InLane() bool { return s.Lane > 0 || s.LaneBits > 0 }

// IsLane reports whether a home's hand-over leads straight to s, as one of its lanes.
func (s Shard) IsLane() bool {
	depth := uint8(EpochDepth)
	if s.LaneBits > 0 {
		depth = LaneDepth
	}
	return s.InLane() && s.Range.Depth == depth && s.Tie.Words == 0
}

func (s Shard) takesLanes() bool { return s.IsHome() && s.Content() == Posts }

// Draws reports whether s holds an ID, and some width sends it there. A lane takes the most while it is the last, so
// that is one ID in as many as its number.
func (s Shard) Draws(id posting.ID) bool {
	return s.Holds(id) && (s.Lane == 0 || s.LaneBits > 0 || laneFor(id.Order(), s.Lane) == s.Lane)
}

// laneFor picks a record's lane, from 1 up, by Lamping and Veach's jump hash. A greater width moves a record only to a
// new lane, so a delete that tries each width of its epoch goes to few.
func laneFor(order uint64, width uint8) uint8 {
	var draws rand.PCG // whose sequence is specified
	draws.Seed(order, order)
	for lane := uint64(1); ; {
		next := lane<<32/(draws.Uint64()>>32+1) + 1
		if next > uint64(width) {
			return uint8(lane)
		}
		lane = next
	}
}
