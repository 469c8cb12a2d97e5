package upload

import "time"

// Queue is how long the calls that wait in a share will take to go.
func (s *Scheduler[T]) Queue(now time.Duration, share Share) time.Duration {
	if len(s.calls[share]) == 0 {
		return 0
	}
	s.advance(now)
	return s.credit.timeUntil(share, s.claimed[share])
}
