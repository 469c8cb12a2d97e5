package transport

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/net/upload"
)

const (
	// A round trip is odd if it and the median are further apart than this factor, and assumedRTT besides.
	oddFactor = 2
	// changeWitnesses is how many peers in a row must be odd alike. That is one lookup.
	changeWitnesses = 3
	// maxAbandoned is enough calls for the witnesses to be among them.
	maxAbandoned = 32
)

// linkWatch notices that our own link has changed, which shows at every peer alike. Smoothed
// estimates would take dozens of answers to follow, and callers that go by them do not wait for any.
type linkWatch struct {
	// usualAt is when a round trip last ended that was not odd.
	usualAt time.Duration
	// witnesses have been odd since then, and least is the quickest of their round trips.
	witnesses []peerid.ID
	least     time.Duration
}

// note takes a round trip, and returns that of the new link if it shows one.
func (w *linkWatch) note(peer peerid.ID, began, now, median time.Duration) (rtt time.Duration, changed bool) {
	took := now - began
	switch {
	case !isOdd(took, median):
		*w = linkWatch{usualAt: now}
	case began < w.usualAt, took > maxResendDelay: // it was that peer, or we were suspended
	case len(w.witnesses) == 0, took > median != (w.least > median):
		w.witnesses, w.least = []peerid.ID{peer}, took
	case !slices.Contains(w.witnesses, peer):
		w.witnesses, w.least = append(w.witnesses, peer), min(w.least, took)
	}
	if len(w.witnesses) < changeWitnesses {
		return 0, false
	}
	w.witnesses = nil
	return w.least, true
}

func isOdd(took, median time.Duration) bool {
	return max(took, median) > oddFactor*min(took, median)+assumedRTT
}

// abandonedCall was given up unanswered. Its answer may still measure the link.
type abandonedCall struct {
	id        uint64
	peer      *session
	startedAt time.Duration
	flight    upload.Flight
}

// abandon remembers a call that is overdue. The caller holds e.mu.
func (e *Endpoint) abandon(c *call) {
	from := max(e.watch.usualAt, e.now()-maxResendDelay)
	e.abandoned = slices.DeleteFunc(e.abandoned, func(a abandonedCall) bool { return a.startedAt < from })
	if c.startedAt >= from && len(e.abandoned) < maxAbandoned {
		e.abandoned = append(e.abandoned, abandonedCall{c.id, c.peer, c.startedAt, c.oldest})
	}
}

// receiveLate takes an answer for which no call waits.
func (e *Endpoint) receiveLate(p packet) {
	var late abandonedCall
	e.mu.Lock()
	e.stats.Drops[DropLate]++
	if i := slices.IndexFunc(e.abandoned, func(a abandonedCall) bool { return a.id == p.call }); i >= 0 {
		late = e.abandoned[i]
		e.abandoned = slices.Delete(e.abandoned, i, i+1)
	}
	e.mu.Unlock()
	if late.peer == nil {
		return
	}
	if f, _, ok := e.unseal(p, late.peer); ok && f.has(flagTimely) {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.measure(late.peer, late.startedAt, e.now())
		e.timeFlight(late.flight, late.startedAt, e.now())
	}
}

// measure learns from a round trip. The caller holds e.mu.
func (e *Endpoint) measure(peer *session, began, now time.Duration) {
	peer.rtt.add(now - began)
	defer e.noteDelay(now)
	rtt, changed := e.watch.note(peer.id, began, now, e.typical.median)
	if !changed {
		e.typical.add(now - began)
		return
	}
	e.typical.restart(rtt)
	for _, s := range e.sessions.byID {
		s.rtt = rttEstimate{}
	}
}

// noteToken takes a token from an answer. One that differs from the same hour's shows that our address has
// changed, and then the other peers' are void too. The caller holds e.mu.
func (e *Endpoint) noteToken(s *session, token Token, now time.Duration) {
	if e.reliesOnToken(s) && s.token != (Token{}) && s.token[0] == token[0] && s.token != token {
		e.movedAt = now
	}
	s.token, s.tokenAt = token, now
}

// reliesOnToken reports whether a peer's token spares us the padding. A liar can thus cost us no more than that.
func (e *Endpoint) reliesOnToken(s *session) bool { return s.tokenAt >= e.movedAt }
