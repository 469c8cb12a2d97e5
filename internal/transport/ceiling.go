package transport

import "time"

// The governor chooses what to serve, but a peer's own calls and its upkeep pass it by. The ceiling bounds
// everything: no ceilingSpan holds more than a quarter above the budget, which at the default is 1 Mbit/s.
const (
	ceilingSpan = 10 * time.Second
	ceilingSlot = 100 * time.Millisecond

	// The most that a span may hold once a datagram has gone, as time at the budget's rate. The
	// last part is kept for upkeep, and the end of that for its short messages, which renew leases.
	usualCeiling     = 11900 * time.Millisecond
	upkeepCeiling    = 12150 * time.Millisecond
	heartbeatCeiling = 12400 * time.Millisecond
	heartbeatBytes   = 600
)

// ceiling counts the bytes of the last ceilingSpan, and of at most one slot more.
type ceiling struct {
	slots  [ceilingSpan/ceilingSlot + 1]uint32
	newest time.Duration // in slots
	sent   int           // the sum of the slots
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

// clears reports whether a datagram fits under the ceiling, and if so counts it as leaving.
func (g *governor) clears(now time.Duration, priority Class, bytes int) bool {
	limit := usualCeiling
	if priority == Membership && bytes <= heartbeatBytes {
		limit = heartbeatCeiling
	} else if priority == Membership {
		limit = upkeepCeiling
	}
	if g.cost(g.ceiling.used(now)+bytes) > limit {
		return false
	}
	g.ceiling.leaving += bytes
	return true
}
