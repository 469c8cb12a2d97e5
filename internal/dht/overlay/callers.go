package overlay

import (
	"slices"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

// Caller returns the member with a caller's key, at its listed address, or else the caller as it is.
// A machine may send from another address than it advertises, and a NAT may change its port.
func (o *Overlay) Caller(from peerid.Peer) peerid.Peer {
	pos := o.Place(from)
	o.mu.Lock()
	defer o.mu.Unlock()
	if e := o.table.find(from.ID, pos); e != nil {
		return e.Peer
	}
	if i := slices.IndexFunc(o.table.live, func(e *entry) bool { return e.Peer.ID == from.ID }); i >= 0 {
		return o.table.live[i].Peer
	}
	return from
}
