package node

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"sync"
)

// goodSignatures remembers the latest signatures that verified. A post comes to a peer once for each of
// its terms that the peer holds, with the same four signatures each time, and in a small network that is most terms.
type goodSignatures struct {
	check func(key, message, signature []byte) bool

	mu sync.Mutex
	// seen holds hashes of key, signature and message, each at the place that its first bytes name.
	seen [1024][sha256.Size]byte
}

func (g *goodSignatures) verify(key, message, signature []byte) bool {
	// Fixed sizes keep the three parts from running into each other.
	if len(key) != ed25519.PublicKeySize || len(signature) != ed25519.SignatureSize {
		return false
	}
	var room [1024]byte
	sum := sha256.Sum256(append(append(append(room[:0], key...), signature...), message...))
	place := &g.seen[int(binary.BigEndian.Uint16(sum[:]))%len(g.seen)]
	g.mu.Lock()
	known := *place == sum
	g.mu.Unlock()
	if known {
		return true
	}
	if !g.check(key, message, signature) {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	*place = sum
	return true
}
