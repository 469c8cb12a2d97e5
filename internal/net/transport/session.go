package transport

import (
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

const (
	// Peers that have answered us are cached apart from the rest, so that no flood of new
	// keys can push them out. A session costs about 400 bytes.
	maxKnownSessions    = 2048
	maxStrangerSessions = 1024
)

// session is what we remember about a peer. Losing it costs time, never correctness.
// The keys never change; Endpoint.mu guards the rest.
type session struct {
	id      peerid.ID
	secret  pairSecret
	in, out direction

	cached link[session]
	// used spares it from the next eviction, and hinted says that its hint finds it.
	used, hinted bool
	// kept says that its secret will outlast it.
	kept bool

	// As its caller.
	answeredAt time.Duration // zero if it has never answered
	shortUntil time.Duration // its last answer was flagged, and is believed until then
	slowUntil  time.Duration // it was still at work on a write that we resent, which is remembered until then
	silent     bool          // it left our last call unanswered, resends included, and has sent nothing since
	rtt        rttEstimate
	token      Token
	tokenAt    time.Duration // when it came, or zero if the caller has kept it
	skewMS     int64         // what it has told us to add to our time
	bulkWindow int           // zero until a Repair call has ended

	// As its server.
	partialBytes int // held for its requests that are still arriving
}

func (s *session) known() bool { return s.answeredAt != 0 }

// sessionCache is a bounded set of sessions, found by ID or by hint. It evicts by second chance,
// so that a use touches nothing but the session.
type sessionCache struct {
	known, strangers chain[session]
	byID             map[peerid.ID]*session
	byHint           map[hint]*session
}

func newSessionCache() *sessionCache {
	return &sessionCache{byID: make(map[peerid.ID]*session), byHint: make(map[hint]*session)}
}

// find returns nil if there is no session. It does not count as a use, because anyone can
// name any ID.
func (c *sessionCache) find(id peerid.ID) *session { return c.byID[id] }

// use marks the peer's session as recently used and returns it, adding s if there is none.
func (c *sessionCache) use(s *session) *session {
	if s.cached.in == nil {
		if other := c.byID[s.id]; other != nil {
			s = other
		} else {
			c.byID[s.id] = s
			c.join(&c.strangers, maxStrangerSessions, s)
		}
	}
	if !s.hinted {
		if rival := c.byHint[s.in.hint]; rival != nil {
			rival.hinted = false
		}
		c.byHint[s.in.hint] = s
	}
	s.used, s.hinted = true, true
	return s
}

func (c *sessionCache) join(kind *chain[session], limit int, s *session) {
	for kind.length >= limit {
		if oldest := kind.first.item; oldest.used {
			oldest.used = false
			oldest.cached.leave()
			kind.pushBack(&oldest.cached, oldest)
		} else {
			c.forget(oldest.id)
		}
	}
	kind.pushBack(&s.cached, s)
}

// answered records that the peer answered a call, and returns its session.
func (c *sessionCache) answered(s *session, now time.Duration) *session {
	s = c.use(s)
	s.answeredAt = now
	if s.cached.in == &c.strangers {
		s.cached.leave()
		c.join(&c.known, maxKnownSessions, s)
	}
	return s
}

func (c *sessionCache) forget(id peerid.ID) {
	s := c.byID[id]
	if s == nil {
		return
	}
	delete(c.byID, id)
	if s.cached.leave(); s.hinted {
		s.hinted = false
		delete(c.byHint, s.in.hint)
	}
}
