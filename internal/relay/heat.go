package relay

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/ring"
)

const (
	maxTopics = 512
	// A rate is estimated from the last few lookups, however long they took to come, so that one
	// rule serves a contact who sees a hundredth of them and one who sees a ten-thousandth.
	minSightings, maxSightings = 6, 16
	// coolsIn is the lull after which a topic that is hot again counts as a new flare.
	coolsIn = 4 * time.Second
)

// topic is a query on a shard, or with query 0 the writes to it.
type topic struct {
	home  ring.Position
	query uint32
}

// sightings are the latest lookups of a topic, oldest first, each from another peer.
type sightings struct {
	at []time.Duration
	by []uint32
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
	topics *simplelru.LRU[topic, *sightings]
}

func newHeat() *heat {
	topics, _ := simplelru.NewLRU[topic, *sightings](maxTopics, nil) // fails only for a size below 1
	return &heat{epoch: time.Now(), topics: topics}
}

// note counts a lookup of a topic that is hot from the given rate on.
func (h *heat) note(t topic, from peerid.ID, hotAbove float64) warmth {
	now, asker := time.Since(h.epoch), binary.BigEndian.Uint32(from[:])
	h.mu.Lock()
	defer h.mu.Unlock()
	s, ok := h.topics.Get(t)
	if !ok {
		s = &sightings{}
		h.topics.Add(t, s)
	}
	// One peer that asks again and again is not a crowd.
	if !slices.Contains(s.by[max(len(s.by)-minSightings+1, 0):], asker) {
		stale := max(len(s.at)-maxSightings+1, 0)
		s.at, s.by = append(slices.Delete(s.at, 0, stale), now), append(slices.Delete(s.by, 0, stale), asker)
	}
	rate := s.rate(now)
	if rate < hotAbove {
		return warmth{rate: rate}
	}
	if s.hotAt == 0 || now-s.hotAt > coolsIn {
		s.hotSince = now
	}
	s.hotAt = now
	return warmth{rate, now - s.hotSince}
}

// peek is note without a lookup.
func (h *heat) peek(t topic) float64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	if s, ok := h.topics.Peek(t); ok {
		return s.rate(time.Since(h.epoch))
	}
	return 0
}

func (s *sightings) rate(now time.Duration) float64 {
	if len(s.at) < minSightings {
		return 0
	}
	rateOfLast := func(n int) float64 { return float64(n-1) / max(now-s.at[len(s.at)-n], time.Millisecond).Seconds() }
	// The short estimate catches a flare, and is halved because it is noisy.
	return max(rateOfLast(len(s.at)), rateOfLast(minSightings)/2)
}

// flaring reports whether a topic has only just become hot.
func (h *heat) flaring(t topic) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	s, ok := h.topics.Peek(t)
	return ok && s.hotAt != 0 && time.Since(h.epoch)-s.hotSince < flareLasts
}
