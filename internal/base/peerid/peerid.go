// Package peerid names peers, for packages that need no socket or table to do so.
package peerid

import (
	"encoding/hex"
	"errors"
	"net/netip"
)

// ID names a peer. It is the peer's Ed25519 public key.
type ID [32]byte

// String returns the ID in lower-case hex.
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Peer is an ID and the address at which it listens.
type Peer struct {
	ID   ID
	Addr netip.AddrPort
}

var errBadPeer = errors.New("peerid: malformed peer")

// String returns the start of the ID and the address, for logs.
func (p Peer) String() string { return hex.EncodeToString(p.ID[:4]) + "@" + p.Addr.String() }

// MarshalBinary returns the ID, address and port: 38 bytes for IPv4 and 50 for IPv6.
func (p Peer) MarshalBinary() ([]byte, error) {
	// A zone names one of our own interfaces, which means nothing to another machine.
	addr := netip.AddrPortFrom(p.Addr.Addr().Unmap().WithZone(""), p.Addr.Port())
	return addr.AppendBinary(append(make([]byte, 0, 50), p.ID[:]...))
}

// UnmarshalBinary reverses MarshalBinary.
func (p *Peer) UnmarshalBinary(b []byte) error {
	var addr netip.AddrPort
	if len(b) < len(p.ID) || addr.UnmarshalBinary(b[len(p.ID):]) != nil {
		return errBadPeer
	}
	if addr.Addr().Zone() != "" || addr.Addr().Is4In6() {
		return errBadPeer
	}
	*p = Peer{ID: ID(b), Addr: addr}
	return nil
}
