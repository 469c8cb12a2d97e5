package transport

import (
	"math"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

const (
	// strainedAbove is more strain than hostile peers can feign.
	strainedAbove = 0.12
	// strainMemory is about how many answers are remembered.
	strainMemory = 128
	// While no answers come, what the last ones showed fades.
	strainKept, strainFades = time.Second, 10 * time.Second
	// shortFor is how long a peer that flagged its answer is taken to be short of upload.
	shortFor = 20 * time.Second
)

// strain is the share of recent answers that came from peers short of upload.
type strain struct {
	share      float64
	answeredAt time.Duration
}

func (s *strain) note(now time.Duration, flagged bool) {
	s.share, s.answeredAt = s.at(now)*(1-1.0/strainMemory), now
	if flagged {
		s.share += 1.0 / strainMemory
	}
}

func (s *strain) at(now time.Duration) float64 {
	return s.share * math.Exp(-float64(max(now-s.answeredAt-strainKept, 0))/float64(strainFades))
}

// Short reports whether a peer has lately said that it is short of upload. Work that others can do should go to them.
func (e *Endpoint) Short(id peerid.ID) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	s := e.sessions.find(id)
	return s != nil && e.now() < s.shortUntil
}

// Strain returns the share of recent answers that came from peers short of upload.
func (e *Endpoint) Strain() float64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.strain.at(e.now())
}

// Strained reports whether many peers are short of upload, so that requests should spend time to save bytes.
// It warns before they have to turn requests away, which costs bytes too.
func (e *Endpoint) Strained() bool { return e.Strain() > strainedAbove }
