package transport

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// Peers that have answered us are cached apart from the rest, so that no flood of new
	// keys can push them out. A session costs about 400 bytes.
	maxKnownSessions    = 2048
	maxStrangerSessions = 1024

	// runSpan separates one run of a peer from the next: its call ids count up from a random
	// 64-bit start, so ids this close together come from the same run.
	runSpan = 1 << 32
)

// session is what we remember about a peer. Losing it costs time, never correctness.
// The keys never change; Endpoint.mu guards the rest.
type session struct {
	id      ID
	in, out direction

	// As its caller.
	answeredAt time.Duration // zero if it has never answered
	shortUntil time.Duration // its last answer was flagged, and is believed until then
	rtt        rttEstimate
	token      token
	tokenAt    time.Duration // zero without a token
	bulkWindow int           // zero until a Repair call has ended

	// As its server.
	retired      uint64 // the newest of its calls that we served and have since forgotten
	partialBytes int    // held for its requests that are still arriving
}

func (s *session) known() bool { return s.answeredAt != 0 }

// isRetired reports whether call is no newer than a finished call of the same run.
func (s *session) isRetired(call uint64) bool { return s.retired != 0 && s.retired-call < runSpan }

func (s *session) retire(call uint64) {
	if !s.isRetired(call) {
		s.retired = call
	}
}

// sessionCache is a bounded set of sessions, found by ID or by hint.
type sessionCache struct {
	known, strangers *simplelru.LRU[ID, *session]
	byHint           map[hint]*session
}

func newSessionCache() *sessionCache {
	c := &sessionCache{byHint: make(map[hint]*session)}
	c.known = must(simplelru.NewLRU(maxKnownSessions, c.evicted))
	c.strangers = must(simplelru.NewLRU(maxStrangerSessions, c.evicted))
	return c
}

func (c *sessionCache) evicted(_ ID, s *session) {
	if c.byHint[s.in.hint] == s {
		delete(c.byHint, s.in.hint)
	}
}

// find returns nil if there is no session. It does not count as a use, because anyone can
// name any ID.
func (c *sessionCache) find(id ID) *session {
	if s, ok := c.known.Peek(id); ok {
		return s
	}
	s, _ := c.strangers.Peek(id)
	return s
}

// use marks the peer's session as recently used and returns it, adding s if there is none.
func (c *sessionCache) use(s *session) *session {
	if cached, ok := c.known.Get(s.id); ok {
		s = cached
	} else if cached, ok := c.strangers.Get(s.id); ok {
		s = cached
	} else {
		c.strangers.Add(s.id, s)
	}
	c.byHint[s.in.hint] = s
	return s
}

// answered records that the peer answered a call, and returns its session.
func (c *sessionCache) answered(s *session, now time.Duration) *session {
	s = c.use(s)
	s.answeredAt = now
	if c.strangers.Remove(s.id) {
		c.known.Add(s.id, s)
		c.byHint[s.in.hint] = s
	}
	return s
}

func (c *sessionCache) forget(id ID) {
	c.known.Remove(id)
	c.strangers.Remove(id)
}
