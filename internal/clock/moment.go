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
	return &Moment{Wall: c.wall().UnixMicro(), Run: c.start.UnixNano(), Passed: c.passed(), Floor: c.floor, Up: c.uptime()}
}

// When returns the network's time at a moment, or false while that cannot be told. Across a restart the wall clock
// may have been set, or have stood still, so there are two answers. Callers take the one that destroys less.
func (c *Clock) When(m *Moment) (earliest, latest time.Time, known bool) {
	if !c.Confirmed() {
		return earliest, latest, false
	}
	now := c.Now()
	started := now.Add(-c.passed())
	if m.Run == c.start.UnixNano() {
		return started.Add(m.Passed), started.Add(m.Passed), true
	}
	first, last := m.between(now.UnixMicro()-c.wall().UnixMicro(), started.UnixMicro())
	// The wall clock may have been put right since. The uptime shows that, but misses a stop of a virtual machine, so it only widens the doubt.
	if ago, known := c.uptime().after(m.Up); known {
		byUptime := min(now.Add(-ago).UnixMicro(), started.UnixMicro())
		first, last = min(first, byUptime), max(last, byUptime)
	}
	return time.UnixMicro(first), time.UnixMicro(last), true
}

// between dates a moment of an earlier run, in microseconds. behind is what the wall clock lacks now.
func (m *Moment) between(behind, started int64) (earliest, latest int64) {
	// The clock was right, or as wrong as it is now, or else nothing is known but the floor and this run's start.
	possible := slices.DeleteFunc([]int64{m.Wall, m.Wall + behind}, func(t int64) bool { return t < m.Floor-slack || t > started+slack })
	earliest, latest = m.Floor, started
	if len(possible) > 0 {
		// A clock that is behind may have stood still, so it proves no time later than the one that it showed.
		earliest, latest = min(slices.Min(possible), m.Wall), slices.Max(possible)
	}
	return min(max(earliest, m.Floor), started), min(max(latest, m.Floor), started)
}

// passed counts suspends, and no setting of the wall clock.
func (c *Clock) passed() time.Duration { return time.Since(c.start) + c.asleep() }
