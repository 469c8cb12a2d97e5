package overlay

import "net/netip"

// SeenFromInternet returns the IPv4 address at which a peer on a public one has last seen this peer, if any has.
func (o *Overlay) SeenFromInternet() netip.Addr {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.reach.public
}

// LastReachedAt returns the address at which strangers have last reached this peer, in this run or an earlier one.
func (o *Overlay) LastReachedAt() netip.AddrPort {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.reach.Addr()
}

// Forwarded tells the overlay that a router sends one of its ports on to this peer. Strangers must still prove it.
// Zero says that none is known to any more.
func (o *Overlay) Forwarded(port uint16) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.reach.Forward(port, o.clock.Elapsed()) {
		o.log.Info("asked the router to forward a port to this peer", "forwards", port != 0, "port", port)
		o.wakeReach.Raise()
	}
}
