package transport

import (
	"crypto/hmac"
	"crypto/sha256"
	"time"
)

// Secret is what the members of a closed network share. It is nil in an open one.
//
// It enters every pair key, as Noise's pre-shared key does, so no sealed packet opens without it. That leaves the
// packets which draw an answer unopened. A hello carries a MAC, like WireGuard's mac1, and hints are not used.
type Secret []byte

// hello returns the packet that asks who listens. The MAC takes the place of some padding.
func (s Secret) hello(call uint64) []byte {
	hello := appendPrefix(make([]byte, 0, helloBytes), kindHello, call)
	if s != nil {
		hello = append(hello, s.mac("hello", hello)...)
	}
	return hello[:helloBytes]
}

const macBytes = sha256.Size

func (s Secret) mac(use string, parts ...[]byte) []byte {
	mac := hmac.New(sha256.New, s)
	mac.Write([]byte("murmur transport " + use + "\x00"))
	for _, part := range parts {
		mac.Write(part)
	}
	return mac.Sum(nil)
}

// shuns reports whether p could draw an answer for a sender that lacks the secret.
func (s Secret) shuns(p packet, now func() time.Time) bool {
	switch {
	case s == nil || p.kind == kindWelcome:
		return false
	case p.kind == kindHello:
		fromMember := len(p.body) >= macBytes && hmac.Equal(p.body[:macBytes], s.mac("hello", p.header))
		return !fromMember && s.applicantsKey(p, now()) == nil
	}
	return p.kind == kindHinted || p.version != WireVersion
}

// Beside starts an endpoint on another socket, which calls with e's key and in its network.
func (e *Endpoint) Beside(conn PacketConn) (*Endpoint, error) {
	return New(Config{Conn: conn, Key: e.key, Network: e.keys.network, Secret: e.keys.secret, Now: e.clock})
}
