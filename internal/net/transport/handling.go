package transport

import (
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/net/upload"
)

const (
	// An allowance rises by so many steps when it has been too short, and falls by one when it has been enough. So it
	// settles where a fifth of the calls outlast it, which one slow replica of five cannot bring about.
	handlingRise = 4
	// A step is a share of the allowance, and a little more to leave zero.
	handlingSteps, minHandlingStep = 32, 250 * time.Microsecond
	// maxHandling leaves a round of writes the time to repeat a request that is lost.
	maxHandling = 500 * time.Millisecond
)

// handlingTimes are allowed for each of the writers' methods at its server, on top of the round trip. Slow disks
// would otherwise double every write and its acknowledgement. A call that lost a packet teaches it nothing.
type handlingTimes map[uint8]time.Duration

func (h handlingTimes) move(code uint8, steps time.Duration) {
	allowed := h[code]
	h[code] = min(max(allowed+steps*(allowed/handlingSteps+minHandlingStep), 0), maxHandling)
}

// isWriters reports whether c writes or checks a record. A pull must not wait longer, since a lease waits for it.
func (c *call) isWriters() bool { return c.share == upload.Posting || c.share == upload.Checking }

// learnHandling follows the first answer to a call. The caller holds e.mu.
func (e *Endpoint) learnHandling(c *call, f *frame) {
	if !c.isWriters() || c.answered {
		return
	}
	c.answered = true
	path := e.typical.median / 2
	if rtt := c.peer.rtt; rtt.known() {
		path = rtt.mean - max(2*rtt.deviation, pieceTime)
	}
	atWork := f.typ == frameStatus && !f.has(flagLast) && f.pieces == allPieces(len(c.request))
	if atWork {
		c.peer.slowUntil = e.now() + shortFor
	}
	switch now := e.now(); {
	case f.typ == frameReply && c.rounds == 1 && now < c.resendAt-e.handling[c.code]:
		e.handling.move(c.code, -1)
	case atWork, f.typ == frameReply && (c.rounds == 1 || now-c.sentAt < path): // too soon to answer a resend
		e.handling.move(c.code, handlingRise)
	}
}

// Handling returns how much longer than a round trip most calls to one of the writers' methods have lately taken. It is zero while disks are quick.
func (e *Endpoint) Handling(code uint8) time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.handling[code]
}

// SlowToStore reports whether a peer has lately said that it was still at work on one of this peer's writes.
func (e *Endpoint) SlowToStore(id peerid.ID) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	s := e.sessions.find(id)
	return s != nil && e.now() < s.slowUntil
}
