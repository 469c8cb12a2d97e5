package clock

import "time"

// Resume tells the clock, before its first use, the last confirmed time of an earlier run.
func (c *Clock) Resume(confirmed time.Time) { c.floor = confirmed.UnixMicro() }

// Past returns a time of the network that has surely come. A confirmed clock may lag, but does not lead.
func (c *Clock) Past() time.Time {
	if c.Confirmed() {
		return c.Now()
	}
	return time.UnixMicro(c.floor).Add(time.Since(c.start))
}
