package relay

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/hot"
)

const (
	maxTopics                  = 512
	minSightings, maxSightings = 6, 16
	// coolsIn is the lull after which a topic that is hot again counts as a new flare.
	coolsIn = 4 * time.Second
)

// subject is a query on a shard, or with query 0 the writes to it.
type subject struct {
	home  ring.Position
	query uint32
}

// sightings are the latest lookups of a topic.
type sightings struct {
	hot.Meter
	// hotSince is when the topic last became hot, and hotAt when it was last seen to be.
	hotSince, hotAt time.Duration
}

// warmth is a topic's lookups a second at this peer, or 0 if they are too few to tell, and how long it has been hot.
type warmth struct {
	rate   float64
	hotFor time.Duration
}

// heat estimates how often each topic is looked up here.
type heat struct {
	mu     sync.Mutex
	epoch  time.Time
	topics *simplelru.LRU[subject, *sightings]
}

func newHeat() *heat {
	topics, _ := simplelru.NewLRU[subject, *sightings](maxTopics, nil) // fails only for a size below 1
	return &heat{epoch: time.Now(), topics: topics}
}

// note counts a lookup of a topic that is hot from the given rate on.
func (h *heat) note(t subject, from peerid.ID, hotAbove float64) warmth {
	now := time.Since(h.epoch)
	h.mu.Lock()
	defer h.mu.Unlock()
	s, ok := h.topics.Get(t)
	if !ok {
		s = &sightings{}
		h.topics.Add(t, s)
	}
	s.Note(from, now, minSightings-1, maxSightings)
	rate := max(s.rate(now), s.leastRate(now))
	if rate < hotAbove {
		return warmth{rate: rate}
	}
	if s.hotAt == 0 || now-s.hotAt > coolsIn {
		s.hotSince = now
	}
	s.hotAt = now
	return warmth{rate, now - s.hotSince}
}

// peek returns the rate without a lookup, or 0 before minSightings.
func (h *heat) peek(t subject) float64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	if s, ok := h.topics.Peek(t); ok {
		return s.rate(time.Since(h.epoch))
	}
	return 0
}

// isRecent reports whether a topic has been looked up here so lately that a post of that time would not be due.
func (h *heat) isRecent(t subject) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	s, ok := h.topics.Peek(t)
	return ok && time.Since(h.epoch)-s.Last() < hot.NotYetDue
}

func (s *sightings) rate(now time.Duration) float64 {
	// The short estimate catches a flare, and is halved because it is noisy.
	return max(s.Rate(max(s.Len(), minSightings), now), s.Rate(minSightings, now)/2)
}

// luck is how many times too quickly so few sightings come, once in a hundred.
var luck = [minSightings]float64{2: 100, 3: 13, 4: 7, 5: 5}

// leastRate is what fewer sightings than minSightings all but prove. A flare shows by the second, and cannot wait for
// more: each lookup that a term's thousand contacts let pass goes on to its holders.
func (s *sightings) leastRate(now time.Duration) (rate float64) {
	for n := 2; n < minSightings; n++ {
		rate = max(rate, s.Rate(n, now)/luck[n])
	}
	return rate
}
