package transport

import "time"

// A server remembers calls only for a while, and not across a restart. So, as with early data in TLS 1.3
// (RFC 8446, section 8), it runs a new one only if that was sent within the time that it remembers. A caller
// whose clock is wrong shows a token instead, which only this run of the server can have issued.

const (
	sentAtBytes = 4
	// maxAhead is how far a caller's clock may be ahead of its server's.
	maxAhead = 3 * time.Second
)

// date gives a piece of a request the time, if there is room. Only a token can take that.
func (f *frame) date(now time.Time) {
	if f.sentAt = 0; !f.has(flagToken) || len(f.data)+sentAtBytes <= pieceBytes {
		f.sentAt = uint32(now.Unix())
	}
}

// isFresh reports whether the first piece of an exchange cannot be a recording of one that has been forgotten.
func (e *Endpoint) isFresh(x *exchange, f *frame, running time.Duration) bool {
	if x.proven {
		return true
	}
	if f.sentAt == 0 {
		return !f.has(flagToken) // earlier releases send no time
	}
	now, sent := e.clock(), int64(f.sentAt)
	return sent >= now.Add(-min(running, exchangeLife)).Unix() && sent <= now.Add(maxAhead).Unix()
}
