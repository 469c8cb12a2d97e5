package transport

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

const (
	maxForwardings = 256
	// forwardingLife is how long a forwarding outlasts the last answer that it brought.
	forwardingLife = time.Minute
)

// Forwarding says that a peer, though still listed as Old, answers at To.
type Forwarding struct {
	Old peerid.Peer
	To  netip.AddrPort

	until time.Duration
}

// New is the peer at its new address.
func (f Forwarding) New() peerid.Peer { return peerid.Peer{ID: f.Old.ID, Addr: f.To} }

// Forward sends the calls that are made to a peer's old address to another, for as long as they are answered.
func (e *Endpoint) Forward(old peerid.Peer, to netip.AddrPort) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.expireForwardings(); e.forwardings == nil {
		e.forwardings = map[peerid.Peer]Forwarding{}
	}
	if len(e.forwardings) < maxForwardings {
		e.forwardings[old] = Forwarding{Old: old, To: to, until: e.now() + forwardingLife}
	}
}

// Forwardings returns those in force, by ID.
func (e *Endpoint) Forwardings() []Forwarding {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.expireForwardings()
	return slices.SortedFunc(maps.Values(e.forwardings), func(a, b Forwarding) int { return slices.Compare(a.Old.ID[:], b.Old.ID[:]) })
}

// The caller of these holds e.mu.

func (e *Endpoint) expireForwardings() {
	maps.DeleteFunc(e.forwardings, func(_ peerid.Peer, f Forwarding) bool { return e.now() > f.until })
}

func (e *Endpoint) forward(c *call) {
	listed := peerid.Peer{ID: c.peer.id, Addr: c.to}
	if f, ok := e.forwardings[listed]; ok && !c.exact && e.now() <= f.until {
		c.listedAt, c.to = c.to, f.To
	}
}

func (e *Endpoint) keepForwarding(c *call) {
	listed := peerid.Peer{ID: c.peer.id, Addr: c.listedAt}
	if f, ok := e.forwardings[listed]; ok && f.To == c.to {
		f.until = e.now() + forwardingLife
		e.forwardings[listed] = f
	}
}
