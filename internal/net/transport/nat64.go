package transport

import (
	"net/netip"
	"sync/atomic"
	"time"
)

// nat64 is where a network without IPv4 has its translator stand in for the IPv4 internet (RFC 6052).
var nat64 = netip.MustParsePrefix("64:ff9b::/96")

// isTranslatable leaves out private and loopback addresses, which mean other hosts to a translator than to us.
func isTranslatable(ip netip.Addr) bool { return ip.Is4() && ip.IsGlobalUnicast() && !ip.IsPrivate() }

// unmap gives an IPv4 address one spelling, whichever kind of socket or translator reported it.
func unmap(addr netip.AddrPort) netip.AddrPort {
	ip := addr.Addr().Unmap()
	if nat64.Contains(ip) {
		bytes := ip.As16()
		if inner := netip.AddrFrom4([4]byte(bytes[12:])); isTranslatable(inner) {
			ip = inner
		}
	}
	return netip.AddrPortFrom(ip, addr.Port())
}

// translate returns the address that stands for another at the translator, if there is one.
func translate(to netip.AddrPort) (netip.AddrPort, bool) {
	if !isTranslatable(to.Addr()) {
		return to, false
	}
	bytes := nat64.Addr().As16()
	copy(bytes[12:], to.Addr().AsSlice())
	return netip.AddrPortFrom(netip.AddrFrom16(bytes), to.Port()), true
}

// sendOrTranslate goes through NAT64 if the system cannot send to an IPv4 address.
func sendOrTranslate(to netip.AddrPort, send func(netip.AddrPort) (int, error)) error {
	_, err := send(to)
	if err == nil {
		return nil
	}
	if alias, ok := translate(to); ok {
		if _, failure := send(alias); failure == nil {
			return nil
		}
	}
	return err
}

// sendBothWays is for a hello after silence, since an IPv4 route may take packets and lead nowhere.
func sendBothWays(hello []byte, to netip.AddrPort, send func([]byte, netip.AddrPort)) {
	send(hello, to)
	if alias, ok := translate(to); ok {
		send(hello, alias)
	}
}

// wayToIPv4 is the one by which hellos have been answered.
type wayToIPv4 struct {
	translated atomic.Bool
	// directAt is when a datagram last came straight from the IPv4 internet. Only the reading goroutine uses it.
	directAt time.Duration
}

// to returns where a datagram for addr is sent. Hellos try both ways by themselves.
func (w *wayToIPv4) to(addr netip.AddrPort, kind packetKind) netip.AddrPort {
	if w.translated.Load() && kind != kindHello {
		addr, _ = translate(addr)
	}
	return addr
}

// noteWay turns to the translator when only that brings answers to our hellos, and back when anything comes straight.
func (e *Endpoint) noteWay(datagram []byte, from netip.AddrPort) {
	switch w, ip := &e.way, from.Addr().Unmap(); {
	case isTranslatable(ip):
		w.directAt = e.now()
		w.translated.Store(false)
	case nat64.Contains(ip) && (w.directAt == 0 || e.now()-w.directAt > probeEvery) && e.answersHello(datagram):
		w.translated.Store(true)
	}
}

func (e *Endpoint) answersHello(datagram []byte) bool {
	p, ok := parsePacket(datagram)
	if !ok || p.kind != kindWelcome {
		return false
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.hellos[p.call] != nil || e.versions.probed.IsValid() && p.call == e.versions.call
}
