package overlay

import "net/netip"

// SeenFromInternet returns the IPv4 address at which a peer on a public one has last seen this peer, if any has.
func (o *Overlay) SeenFromInternet() netip.Addr {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.reach.public
}

// Forwarded tells the overlay that a router sends one of its ports on to this peer. Strangers must still prove it.
func (o *Overlay) Forwarded(port uint16) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.reach.Forward(port, o.clock.Elapsed()) {
		o.log.Info("the router forwards a port to this peer", "port", port)
		o.wakeReach.Raise()
	}
}
