package publish

import (
	"maps"
	"math/rand/v2"
	"sync"

	"github.com/murmur-search/murmur/internal/data/posting"
)

// slots is what this device knows of its identities' allowances in the current period. The authors' replicas
// decide; this keeps the device from colliding with itself, and from accepting more than the rate while they are away.
type slots struct {
	rate int
	rand *rand.Rand

	mu      sync.Mutex
	latest  uint64
	authors map[posting.Key]*allowance
}

type allowance struct {
	period uint64
	taken  map[uint32]bool
	// accepted are the writes that members made in the period. The slots may have gone to older ones.
	accepted map[posting.Sum]bool
}

// noSlot is the number that pick gives when this device knows every slot to be taken.
const noSlot = 1<<32 - 2

func (s *slots) of(author posting.Key, period uint64) *allowance {
	if period > s.latest {
		s.latest = period
		maps.DeleteFunc(s.authors, func(_ posting.Key, a *allowance) bool { return a.period < period })
	}
	a := s.authors[author]
	if a == nil || a.period != period {
		a = &allowance{period: period, taken: map[uint32]bool{}, accepted: map[posting.Sum]bool{}}
		s.authors[author] = a
	}
	return a
}

// count adds a write to those accepted in a period, and reports false if the rate's worth already were.
func (s *slots) count(record *posting.Record, period uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := s.of(record.Author, period)
	if len(a.accepted) < s.rate {
		a.accepted[record.Sum] = true
	}
	return a.accepted[record.Sum]
}

// importsLeave is the part of the rate, rounded up, that imports leave to the member's other writes.
const importsLeave = 10

// mayImport reports whether a period has more room than imports must leave. They may always take one slot.
func (s *slots) mayImport(author posting.Key, period uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := s.of(author, period)
	return max(len(a.accepted), len(a.taken)) < max(s.rate*(importsLeave-1)/importsLeave, 1)
}

// uncount undoes count for a write that was refused, cancelled or free.
func (s *slots) uncount(record *posting.Record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if a := s.authors[record.Author]; a != nil {
		delete(a.accepted, record.Sum)
	}
}

// pick takes a slot at random, so that an author's devices seldom go for the same one at once.
func (s *slots) pick(author posting.Key, period uint64) posting.Slot {
	return s.pickFrom(author, period, uint32(s.rand.IntN(s.rate)), uint32(s.rate))
}

// pickFrom takes the first slot, from a number on and round again below limit, that is not known to be taken.
func (s *slots) pickFrom(author posting.Key, period uint64, from, limit uint32) posting.Slot {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.of(author, period).take(from, limit)
}

// pickSpare is pick for work that can wait, which leaves half of the slots to the member.
func (s *slots) pickSpare(author posting.Key, period uint64) posting.Slot {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := s.of(author, period)
	if 2*len(a.taken) >= s.rate {
		return posting.Slot{Period: period, Number: noSlot}
	}
	return a.take(uint32(s.rand.IntN(s.rate)), uint32(s.rate))
}

func (a *allowance) take(from, limit uint32) posting.Slot {
	for i := range limit {
		if number := uint32((uint64(from) + uint64(i)) % uint64(limit)); !a.taken[number] {
			a.taken[number] = true
			return posting.Slot{Period: a.period, Number: number}
		}
	}
	return posting.Slot{Period: a.period, Number: noSlot}
}

// hold marks the slot of a task that was found in the outbox.
func (s *slots) hold(author posting.Key, slot posting.Slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slot.Period >= s.latest && slot.Period > 0 {
		s.of(author, slot.Period).taken[slot.Number] = true
	}
}

// release gives back a slot that was not claimed after all.
func (s *slots) release(author posting.Key, slot posting.Slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if a := s.authors[author]; a != nil && a.period == slot.Period {
		delete(a.taken, slot.Number)
	}
}
