package network

import "net/netip"

// Realm is a kind of address. A device that can send to one address of a realm can send to the others,
// so all the members of a network keep to one.
type Realm uint8

// The realms, in the order in which a network that is evenly divided prefers them.
const (
	IPv4 Realm = iota
	IPv6
	Loopback4
	Loopback6
	NumRealms = iota
)

// RealmOf returns the realm of an address.
func RealmOf(addr netip.AddrPort) Realm {
	ip, realm := addr.Addr().Unmap(), IPv4
	if ip.Is6() {
		realm = IPv6
	}
	if ip.IsLoopback() {
		realm += Loopback4
	}
	return realm
}

func (r Realm) String() string {
	return [...]string{"IPv4", "IPv6", "IPv4 loopback", "IPv6 loopback"}[r]
}
