package shard

// Releases up to the fifth gave a hot term 2^LaneBits lanes for each 67 s, which took turns by a post's date. Those are
// still read, written to and repaired, but no new ones are made.

const (
	// LaneDepth is that of their ranges.
	LaneDepth = 64 - 26
	// MaxLaneBits allowed 256 of them.
	MaxLaneBits = 8
	// sliceBits makes a turn 33 ms long.
	sliceBits = 15
	// closing is the LaneBits of a closure.
	closing = 0xff
)

// IsClosure reports whether the hand-over is one by which such a lane sent new records back to its home. It means
// nothing any more: the lane kept its records, and the home drains its own into the lane.
func (h Handover) IsClosure() bool { return h.LaneBits == closing }

func laneOf(order uint64, bits uint8) uint8 { return uint8(order >> sliceBits & (1<<bits - 1)) }

// turnsSinceOwn is 0 if the turn at an order is the shard's own, or if it takes no turns.
func (s Shard) turnsSinceOwn(order uint64) uint64 {
	return uint64(laneOf(order, s.LaneBits)-s.Lane) & (1<<s.LaneBits - 1)
}

func (s Shard) allowsTurns(h Handover) bool {
	if h.IsClosure() {
		return h.Width == 0 && s.LaneBits > 0 && s.IsLane() && h.Range.Depth == 64
	}
	return h.Width == 0 && s.takesLanes() && h.Range.Depth == LaneDepth && h.LaneBits <= MaxLaneBits
}
