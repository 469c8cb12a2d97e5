package clock

import (
	"slices"
	"time"
)

// Moment is a reading that was taken before the clock was confirmed, and can be corrected once it is. It may be stored.
type Moment struct {
	_ struct{} `cbor:",toarray"`
	// Wall is the device's own time, in microseconds since 1970.
	Wall int64
	// Run tells this start of the program from others, and Passed is the time since.
	Run    int64
	Passed time.Duration
	// Floor is a time of the network that is known to have come before, in microseconds since 1970.
	Floor int64
	Up    uptime
}

// slack covers the errors of two confirmed readings, in microseconds.
const slack = int64(2 * tolerance / time.Microsecond)

// Resume tells the clock, before its first use, the last confirmed time of an earlier run.
func (c *Clock) Resume(confirmed time.Time) { c.floor = confirmed.UnixMicro() }

// Doubt returns the present moment if Now may be wrong, and otherwise nil.
func (c *Clock) Doubt() *Moment {
	if c.Confirmed() {
		return nil
	}
	m := &Moment{Wall: c.wall().UnixMicro(), Run: c.start.UnixNano(), Passed: c.passed(), Floor: c.floor, Up: c.uptime()}
	if start := c.confirmedStart.Load(); start != 0 {
		m.Floor = max(m.Floor, start+time.Since(c.start).Microseconds()-slack)
	}
	return m
}

func (c *Clock) noteConfirmedStart() {
	if c.Confirmed() {
		c.confirmedStart.Store(c.Now().Add(-time.Since(c.start)).UnixMicro())
	}
}

// Past returns a time of the network that has surely come. A confirmed clock may lag, but does not lead.
func (c *Clock) Past() time.Time {
	if c.Confirmed() {
		return c.Now()
	}
	return time.UnixMicro(c.floor)
}

// When returns the network's time at a moment, or false while that cannot be told. Across a restart the wall clock
// may have been set, or have stood still, so there is a best guess and a bound.
func (c *Clock) When(m *Moment) (earliest, likeliest time.Time, known bool) {
	if !c.Confirmed() {
		return earliest, likeliest, false
	}
	now := c.Now()
	started := now.Add(-c.passed())
	if m.Run == c.start.UnixNano() {
		return started.Add(m.Passed), started.Add(m.Passed), true
	}
	first, guess := m.across(now.UnixMicro()-c.wall().UnixMicro(), started.UnixMicro())
	// The uptime shows a fast clock that was put right since. A slow one reads like the stop of a virtual machine.
	if ago, known := c.uptime().after(m.Up); known {
		guess = min(guess, now.Add(-ago).UnixMicro())
	}
	return time.UnixMicro(min(first, guess)), time.UnixMicro(guess), true
}

// squeeze fits a day's moments into a second, in their order.
const squeeze = 24 * 60 * 60

// across dates a moment of an earlier run, in microseconds. behind is what the wall clock lacks now.
func (m *Moment) across(behind, started int64) (earliest, likeliest int64) {
	within := func(t int64) int64 { return min(max(t, m.Floor), started) }
	// The clock was as wrong as it is now, or right, or else nothing is known but the floor and this run's start.
	possible := slices.DeleteFunc([]int64{m.Wall + behind, m.Wall}, func(t int64) bool {
		return t < m.Floor-slack || t > started+slack
	})
	if len(possible) == 0 {
		return within(m.Floor), started + m.Passed.Microseconds()/squeeze
	}
	// A clock that is behind may have stood still, so it proves no time later than the one that it showed.
	return within(min(slices.Min(possible), m.Wall)), within(possible[0])
}

// passed counts suspends, and no setting of the wall clock.
func (c *Clock) passed() time.Duration { return time.Since(c.start) + c.asleep() }
