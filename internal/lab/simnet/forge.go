package simnet

import "net/netip"

// WriteAs sends a packet with a false source address. Only a network in memory
// carries it: on sockets it is dropped, so nothing forged ever leaves the process.
func (c *Conn) WriteAs(source netip.AddrPort, payload []byte, to netip.AddrPort) {
	h := c.host
	if h.net.trunks != nil || !c.WaitAwake() {
		return
	}
	dest, open := h.net.route(h.addr, unmap(to))
	if transits, copies := h.depart(len(payload), unmap(to), open); copies > 0 && dest != nil {
		dest.receive(payload, unmap(source), transits[0])
	}
}
