package shard

// closing marks the hand-over by which a lane gives the end of its range back to the home.
const closing = 0xff

// Closure returns the fact that a lane saves no record from an order on. The home takes those.
func Closure(from uint64) Handover { return Handover{Range: RangeAt(from, 64), LaneBits: closing} }

// IsClosure reports whether the hand-over is a Closure.
func (h Handover) IsClosure() bool { return h.LaneBits == closing }

// Lanes returns the hand-over that leads to a lane.
func (s Shard) Lanes() Handover { return Handover{Range: s.Range, LaneBits: s.LaneBits} }
