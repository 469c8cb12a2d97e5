package transport

import (
	"net/netip"
	"time"
)

const (
	// thinRate, in bytes a second, takes about a second over the pages of one search.
	thinRate = 160_000 / 8
	// thinPieces is what follows the first of a usual page.
	thinPieces = 3
	// thinSlack is a page at 64 kbit/s.
	thinSlack = 640 * time.Millisecond
)

// downlink tells a thin link by the gaps between the pieces of replies, which leave their servers together.
type downlink struct {
	// soon says that the last datagram came sooner after another than a thin link allows.
	soon      bool
	lastBytes int
	lastHost  netip.AddrPort
	run       spacedRun
}

// spacedRun is the pieces in a row that did not come soon. One host's may show only its own link, or its will.
type spacedRun struct {
	pieces      int
	lastHost    netip.AddrPort
	fromSeveral bool
}

func (d *downlink) arrived(bytes int, gap time.Duration, from netip.AddrPort) {
	if d.lastHost = from; !from.Addr().IsLoopback() { // where each port stands for a host
		d.lastHost = netip.AddrPortFrom(from.Addr(), 0)
	}
	d.soon, d.lastBytes = gap < time.Duration(min(bytes, d.lastBytes))*time.Second/thinRate, bytes
}

// followed notes that the last datagram was not the first of its reply.
func (d *downlink) followed() {
	several := d.run.fromSeveral || d.run.pieces > 0 && d.run.lastHost != d.lastHost
	if d.run = (spacedRun{d.run.pieces + 1, d.lastHost, several}); d.soon {
		d.run = spacedRun{}
	}
}

func (d *downlink) isThin() bool { return d.run.pieces > thinPieces && d.run.fromSeveral }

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
