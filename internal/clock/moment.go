package clock

import "time"

// Moment is a reading that was taken before the clock was confirmed, and can be corrected once it is. It may be stored.
type Moment struct {
	_ struct{} `cbor:",toarray"`
	// Wall is the device's own time, in microseconds since 1970.
	Wall int64
	// Run tells this start of the program from others, and Passed is the time since.
	Run    int64
	Passed time.Duration
}

// Doubt returns the present moment if Now may be wrong, and otherwise nil.
func (c *Clock) Doubt() *Moment {
	if c.Confirmed() {
		return nil
	}
	return &Moment{Wall: c.wall().UnixMicro(), Run: c.start.UnixNano(), Passed: c.passed()}
}

// When returns the network's time at a moment, or false while that cannot be told.
// Across a restart it must assume that the wall clock is as wrong as it was.
func (c *Clock) When(m *Moment) (time.Time, bool) {
	if !c.Confirmed() {
		return time.Time{}, false
	}
	now := c.Now()
	ago := c.wall().Sub(time.UnixMicro(m.Wall))
	if m.Run == c.start.UnixNano() {
		ago = c.passed() - m.Passed
	}
	return now.Add(-max(ago, 0)), true
}

// passed counts suspends, and no setting of the wall clock.
func (c *Clock) passed() time.Duration { return time.Since(c.start) + c.asleep() }
