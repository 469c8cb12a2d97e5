package jury

import "time"

// Respite is a writer's memory of a neighbour that had no room for its appeals. The zero value is over.
type Respite struct {
	pause time.Duration
	until time.Time
}

// Prolonged notes another refusal. The pause doubles, unless the appeal had left before the last refusal came.
func (r Respite) Prolonged(now time.Time) Respite {
	if !r.Over(now) {
		return r
	}
	if now.Sub(r.until) > TrialTime {
		r.pause = 0
	}
	pause := min(max(2*r.pause, HearingTime), TrialTime)
	return Respite{pause, now.Add(pause)}
}

// Over reports whether the neighbour may be asked again.
func (r Respite) Over(now time.Time) bool { return !now.Before(r.until) }
