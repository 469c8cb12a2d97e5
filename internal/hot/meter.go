package hot

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

// Meter estimates a crowd's rate from its last few requests, however long they took to come. So one rule serves a
// replica, which sees them all, and a contact, which sees a thousandth. The zero value is ready.
type Meter struct {
	at []time.Duration
	by []uint32
}

// Note counts a request, of which it keeps so many. One peer that asks again and again is no crowd, so it reports
// false for one of the regulars who have asked just before.
func (m *Meter) Note(from peerid.ID, now time.Duration, regulars, kept int) bool {
	asker := binary.BigEndian.Uint32(from[:])
	if slices.Contains(m.by[max(len(m.by)-regulars, 0):], asker) {
		return false
	}
	stale := max(len(m.at)-kept+1, 0)
	m.at, m.by = append(slices.Delete(m.at, 0, stale), now), append(slices.Delete(m.by, 0, stale), asker)
	return true
}

// Len is the number of requests that are kept.
func (m *Meter) Len() int { return len(m.at) }

// Last is the time of the latest request. There must have been one.
func (m *Meter) Last() time.Duration { return m.at[len(m.at)-1] }

// Rate returns the requests a second, going by the last n. It is 0 until there have been so many.
func (m *Meter) Rate(n int, now time.Duration) float64 {
	if len(m.at) < n {
		return 0
	}
	return float64(n-1) / max((now-m.at[len(m.at)-n]).Abs(), time.Millisecond/2).Seconds()
}
