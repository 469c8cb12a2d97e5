package search

import (
	"sync"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
)

const (
	sampleColumns = 1 << 13
	// sampleHalvesAt makes the sample follow what people write now.
	sampleHalvesAt = 4000
	largeSample    = 500
)

// Sample counts the terms of the posts that a peer stores, in a count-min sketch. The zero value is ready.
type Sample struct {
	mu    sync.Mutex
	posts int
	rows  *[2][sampleColumns]uint16
}

// IsClearlyRarer reports whether one count is lower than another by more than chance would make it.
func IsClearlyRarer(count, than int) bool { return count+count/2+1 < than }

// SampleKey is what a term is counted under.
func SampleKey(home ring.Position) uint32 { return uint32(home >> 32) }

func (s *Sample) cells(key uint32) (a, b *uint16) {
	return &s.rows[0][key%sampleColumns], &s.rows[1][key/sampleColumns%sampleColumns]
}

// Add counts a post's terms, except the one whose shard it was found in, which every post there has.
func (s *Sample) Add(terms []shard.Term, in ring.Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.rows == nil {
		s.rows = new([2][sampleColumns]uint16)
	}
	for _, term := range terms {
		if a, b := s.cells(SampleKey(term.Shard.Home)); term.Shard.Home != in {
			// Raising only the lower cell keeps rare terms from inheriting a common one's count.
			count := min(*a, *b) + 1
			*a, *b = max(*a, count), max(*b, count)
		}
	}
	if s.posts++; s.posts == sampleHalvesAt {
		s.posts /= 2
		for row := range s.rows {
			for column := range s.rows[row] {
				s.rows[row][column] /= 2
			}
		}
	}
}

// Count returns about how many of the sampled posts have a term.
func (s *Sample) Count(key uint32) uint16 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.rows == nil {
		return 0
	}
	a, b := s.cells(key)
	return min(*a, *b)
}

// Large reports whether the sample is worth more than a round trip to a contact's.
func (s *Sample) Large() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.posts >= largeSample
}
