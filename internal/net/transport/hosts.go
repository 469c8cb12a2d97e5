package transport

import (
	"hash/maphash"
	"net/netip"
	"time"
)

// hostSpan is how long a host is remembered, so that a peer which has changed its port soon counts as one socket again.
const hostSpan = 10 * time.Second

// HostOf returns what all addresses of one host have in common.
func HostOf(addr netip.AddrPort) netip.Addr {
	if host := addr.Addr(); host.Is6() {
		return netip.PrefixFrom(host, 64).Masked().Addr() // one host commands a whole /64
	}
	return addr.Addr()
}

// hostTable tells the hosts that ask from several sockets. They share its places by a secret hash, so forged addresses cannot make it grow.
type hostTable struct {
	generation time.Duration
	places     *[256]hostPlace // nil until a request has come
}

type hostPlace struct{ host, socket uint16 }

// severalSockets stands in a place for its socket. The tags of hosts and sockets are odd, so neither this nor an empty place is one.
const severalSockets = 2

// isShared notes a request, and reports whether another socket of its host has asked lately.
func (t *hostTable) isShared(seed maphash.Seed, from netip.AddrPort, now time.Duration) bool {
	if generation := now / hostSpan; t.places == nil || generation != t.generation {
		*t = hostTable{generation, new([256]hostPlace)}
	}
	hash, socket := maphash.Comparable(seed, HostOf(from)), uint16(maphash.Comparable(seed, from))|1
	place, host := &t.places[uint8(hash>>16)], uint16(hash)|1
	if place.host == host && place.socket != socket {
		socket = severalSockets
	}
	place.host, place.socket = host, socket
	return socket == severalSockets
}

// sharedHost is upload.Work's Host for a request. On loopback there are only this machine's own peers.
func (o *outflow) sharedHost(x *exchange, now time.Duration) uint64 {
	if x.priority == Membership || x.addr.Addr().IsLoopback() || !o.hosts.isShared(o.seed, x.addr, now) {
		return 0
	}
	// A false source must not count against the host's proven requests.
	type host struct {
		addr   netip.Addr
		proven bool
	}
	return maphash.Comparable(o.seed, host{HostOf(x.addr), x.proven})
}
