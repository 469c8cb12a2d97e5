package upload

import "time"

// Bursts and debts can add up. The ceiling bounds everything: no ceilingSpan holds more than
// a quarter above the budget, which at the default is 1 Mbit/s.
const (
	ceilingSpan = 10 * time.Second
	ceilingSlot = 100 * time.Millisecond

	// The most that a span may hold once a datagram has gone, as time at the budget's rate. The last part is kept for upkeep.
	usualCeiling  = 12100 * time.Millisecond
	upkeepCeiling = 12400 * time.Millisecond

	largestDatagram = 1280
)

// ceiling counts the bytes of the last ceilingSpan, and of at most one slot more.
type ceiling struct {
	bytesPerSecond float64
	slots          [ceilingSpan/ceilingSlot + 1]uint32
	newest         time.Duration // in slots
	sent           int           // the sum of the slots
	// leaving are bytes that the socket has yet to take. A suspended process sends them all when it wakes.
	leaving int
}

// used returns the bytes that a span which ends now, or later, may hold.
func (c *ceiling) used(now time.Duration) int {
	const n = time.Duration(len(c.slots))
	slot := now / ceilingSlot
	for c.newest = max(c.newest, slot-n); c.newest < slot; {
		c.newest++
		c.sent -= int(c.slots[c.newest%n])
		c.slots[c.newest%n] = 0
	}
	return c.sent + c.leaving
}

// left notes that the socket has taken bytes that were leaving.
func (c *ceiling) left(now time.Duration, bytes int) {
	c.used(now)
	c.slots[c.newest%time.Duration(len(c.slots))] += uint32(bytes)
	c.sent, c.leaving = c.sent+bytes, c.leaving-bytes
}

func (c *ceiling) hasRoom(now time.Duration, share Share, bytes int) bool {
	limit := usualCeiling
	if share == Upkeep || share == Tending {
		limit = upkeepCeiling
	}
	return float64(c.used(now)+bytes) <= limit.Seconds()*c.bytesPerSecond
}

// wait is zero, or the time after which there may be room again.
func (c *ceiling) wait(now time.Duration, share Share) time.Duration {
	if c.hasRoom(now, share, largestDatagram) {
		return 0
	}
	return ceilingSlot - now%ceilingSlot
}

// isFar reports whether the last span has held so little that the rest of the next could have half of the budget.
func (c *ceiling) isFar(now time.Duration) bool {
	return float64(c.used(now)) < (usualCeiling-ceilingSpan/2).Seconds()*c.bytesPerSecond
}
