package transport

import "net/netip"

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

// sendOrTranslate goes through NAT64 if the system cannot send to an IPv4 address.
func sendOrTranslate(to netip.AddrPort, send func(netip.AddrPort) (int, error)) error {
	_, err := send(to)
	if err == nil || !isTranslatable(to.Addr()) {
		return err
	}
	bytes := nat64.Addr().As16()
	copy(bytes[12:], to.Addr().AsSlice())
	if _, failure := send(netip.AddrPortFrom(netip.AddrFrom16(bytes), to.Port())); failure != nil {
		return err
	}
	return nil
}
