package search

import (
	"math/bits"
	"sync"
	"time"
)

const (
	// strainedAt is how many of the last 32 requests for records must have been refused. One flooded peer is not enough.
	strainedAt  = 5
	strainLasts = 5 * time.Second
)

// strain tells whether the network is short of upload. A reader then asks for no spare pages, which would slow everyone.
type strain struct {
	mu      sync.Mutex
	refused uint32
	last    time.Time
}

func (s *strain) note(refused bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.refused <<= 1; refused {
		s.refused, s.last = s.refused|1, time.Now()
	}
}

func (s *strain) high() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return bits.OnesCount32(s.refused) >= strainedAt && time.Since(s.last) < strainLasts
}
