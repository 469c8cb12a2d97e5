package standing

import "time"

// riseQuiet is how long no further voter must have returned before restarted peers take the rest for lost.
const riseQuiet = 40 * time.Second

// rise is the return of a network that was Whole when this peer stopped. If peers start one by one, the first
// majority would take it for a split, after which no roll call can account for those who never start.
// To stay cut off is always safe.
type rise struct {
	// under says that the peer has had no level since it started.
	under bool
	// most is the most voters that a census has heard, and at the running time of that.
	most int
	at   time.Duration
}

func (r *rise) hear(c *Census, now Time) {
	if c.Answers() > r.most {
		r.most, r.at = c.Answers(), now.Running
	}
}

func (r *rise) goesOn(now Time) bool { return r.under && now.Running-r.at < riseQuiet }
