package overlay

import "time"

// ClockLag is how far this peer's network time is behind the clocks of the peers that it has heard.
func (o *Overlay) ClockLag() time.Duration { return o.clock.Lag() }
