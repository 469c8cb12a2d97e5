package transport

import "time"

const (
	// thinRate, in bytes a second, takes about a second over the pages of one search.
	thinRate = 160_000 / 8
	// thinPieces is what follows the first of a usual page, so that the slow link is not just one server's.
	thinPieces = 3
	// thinSlack is a page at 64 kbit/s.
	thinSlack = 640 * time.Millisecond
)

// downlink tells a thin link by the gaps between the pieces of replies, which leave their servers together.
type downlink struct {
	// soon says that the last datagram came sooner after another than a thin link allows.
	soon      bool
	lastBytes int
	// spaced counts the pieces in a row that did not.
	spaced int
}

func (d *downlink) arrived(bytes int, gap time.Duration) {
	d.soon, d.lastBytes = gap < time.Duration(min(bytes, d.lastBytes))*time.Second/thinRate, bytes
}

// followed notes that the last datagram was not the first of its reply.
func (d *downlink) followed() {
	if d.spaced++; d.soon {
		d.spaced = 0
	}
}

func (d *downlink) isThin() bool { return d.spaced > thinPieces }

// slack is how much longer an answer is waited for. Asking again for one that is queued would only add to the queue.
func (d *downlink) slack() time.Duration {
	if d.isThin() {
		return thinSlack
	}
	return 0
}

// Thin reports whether our own downlink is so slow that spare pages cost a search more time than they save.
func (e *Endpoint) Thin() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.downlink.isThin()
}
