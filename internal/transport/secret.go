package transport

import (
	"crypto/hmac"
	"crypto/sha256"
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
		hello = append(hello, s.helloMAC(hello)...)
	}
	return hello[:helloBytes]
}

func (s Secret) helloMAC(prefix []byte) []byte {
	mac := hmac.New(sha256.New, s)
	mac.Write([]byte("murmur transport hello\x00"))
	mac.Write(prefix)
	return mac.Sum(nil)
}

// shuns reports whether p could draw an answer for a sender that lacks the secret.
func (s Secret) shuns(p packet) bool {
	switch {
	case s == nil || p.kind == kindWelcome:
		return false
	case p.kind == kindHello:
		return len(p.body) < sha256.Size || !hmac.Equal(p.body[:sha256.Size], s.helloMAC(p.header))
	}
	return p.kind == kindHinted || p.version != WireVersion
}

// Beside starts an endpoint on another socket, which calls with e's key and in its network.
func (e *Endpoint) Beside(conn PacketConn) (*Endpoint, error) {
	return New(Config{Conn: conn, Key: e.key, Network: e.keys.network, Secret: e.keys.secret, Now: e.clock})
}
