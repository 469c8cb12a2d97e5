package upload

import "time"

// Lately returns what has been sent in each slot of the ceiling's span, newest first, or nil if no budget is in force.
func (s *Scheduler[T]) Lately(now time.Duration) (slots []uint32) {
	if s.unlimited {
		return nil
	}
	c := &s.ceiling
	c.used(now)
	for age := range len(c.slots) {
		slots = append(slots, *c.slot(age))
	}
	return slots
}

// Inherit counts against the ceiling what Lately returned in an earlier process, some time ago.
func (s *Scheduler[T]) Inherit(now time.Duration, slots []uint32, ago time.Duration) {
	c := &s.ceiling
	c.used(now)
	for i, bytes := range slots {
		// The two processes' slots do not begin together, so each counts as the younger of those that it may overlap.
		if age := max(i+int(min(max(ago, 0), 2*ceilingSpan)/ceilingSlot)-1, 0); age < len(c.slots) {
			*c.slot(age) += bytes
			c.sent += int(bytes)
		}
	}
}

func (c *ceiling) slot(age int) *uint32 {
	const n = time.Duration(len(c.slots))
	return &c.slots[(c.newest+n-time.Duration(age))%n]
}
