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
	// backlog is the part of each slot that could have waited.
	backlog [ceilingSpan/ceilingSlot + 1]uint32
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
		c.slots[c.newest%n], c.backlog[c.newest%n] = 0, 0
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

// noteBacklog counts bytes that are leaving for work that could have waited.
func (c *ceiling) noteBacklog(now time.Duration, bytes int) {
	c.used(now)
	c.backlog[c.newest%time.Duration(len(c.slots))] += uint32(bytes)
}

// isFar reports whether the last span has held so little that the rest of the next could have half of the budget.
// A backlog takes all that it is given, so its bytes count only until they leave the span, and it gives way meanwhile.
func (c *ceiling) isFar(now time.Duration) bool {
	const n = time.Duration(len(c.slots))
	used := c.used(now)
	for ahead := range n {
		// Answers need their burst at once.
		if kept := max(pooled, ahead*ceilingSlot/2); float64(used) >= (usualCeiling-kept).Seconds()*c.bytesPerSecond {
			return false
		}
		used -= int(c.backlog[(c.newest+1+ahead)%n])
	}
	return true
}
