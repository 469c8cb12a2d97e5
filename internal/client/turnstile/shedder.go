package turnstile

import (
	"math"
	"time"
)

const (
	// At an excess of 1, a peer may begin unitRate searches a second. The rate falls with the square of the excess.
	// A steeper fall makes the network swing between idle and swamped: see journal/decisions/shedding-together.md.
	unitRate, shedderBurst = 32, 4
	// The rate follows the excess's mean over excessMemory, and riseAtOnce of a rise counts at once.
	excessMemory, riseAtOnce = 48 * time.Second, 0.25
	// mostExcess leaves a search in 3 s, which is above a usual member's rate. mostMean leaves one a second
	// as soon as a flood has drained.
	mostExcess, mostMean = 24, 5
	// alarmFor is how long a search that has run out of time keeps the bounds in force.
	alarmFor = time.Minute
	// mostBacklog lets a search wait three times for this peer's upload, and still end in time.
	mostBacklog = InTime / 3
)

// Shedder bounds a peer's searches when many peers overload the network together, each with too few for its
// Turnstile to notice. Congestion alone may be a slow link, and failures alone may be a cut, so it takes both.
// The zero value is ready. It is not safe for concurrent use, and its times must not go back.
type Shedder struct {
	// spent is how far the token bucket is from full.
	mean, spent    float64
	at, alarmUntil time.Time
}

// Admit reports whether a search may begin. backlog is how long it would wait for this peer's upload, and excess
// the network's congestion that writers cannot end, in levels.
func (s *Shedder) Admit(now time.Time, backlog time.Duration, excess float64) bool {
	passed := now.Sub(s.at).Seconds()
	excess = min(excess, mostExcess)
	s.at, s.mean = now, min(excess+(s.mean-excess)*math.Exp(-passed/excessMemory.Seconds()), mostMean)
	effective := s.mean + riseAtOnce*max(excess-s.mean, 0)
	switch {
	case now.After(s.alarmUntil):
		return true
	case backlog > mostBacklog:
		return false
	case effective == 0:
		return true
	}
	if s.spent = max(s.spent-passed*unitRate/(effective*effective), 0); s.spent+1 > shedderBurst {
		return false
	}
	if s.spent == 0 && excess == 0 { // the mean keeps a calm that shedding has made, and this one needs none
		s.mean = 0
	}
	s.spent++
	return true
}

// Flagged follows a search that was admitted and gave a partial answer.
func (s *Shedder) Flagged(began, now time.Time) {
	if now.Sub(began) > InTime {
		s.alarmUntil = now.Add(alarmFor)
	}
}
