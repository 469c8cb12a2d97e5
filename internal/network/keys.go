package network

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"

	"filippo.io/edwards25519"
)

// HasWork reports whether a hash of the public key begins with at least that many zero bits.
func HasWork(pub []byte, work int) bool {
	if work <= 0 {
		return true
	}
	sum := sha256.Sum256(append(append(make([]byte, 0, 64), "murmur work\x00"...), pub...))
	return bits.LeadingZeros64(binary.BigEndian.Uint64(sum[:])) >= work
}

// NewKey draws keys until one has the work, which takes 2^work tries on average.
func NewKey(ctx context.Context, rand io.Reader, work int) (ed25519.PrivateKey, error) {
	seed := make([]byte, ed25519.SeedSize)
	for ctx.Err() == nil {
		if _, err := io.ReadFull(rand, seed); err != nil {
			return nil, fmt.Errorf("drawing a key: %w", err)
		}
		if key := ed25519.NewKeyFromSeed(seed); HasWork(key[ed25519.SeedSize:], work) {
			return key, nil
		}
	}
	return nil, ctx.Err()
}

// Verify is the one signature rule: the standard library's, less the keys that are not
// canonically encoded or have small order. Anyone can sign for a key of small order.
func Verify(pub, msg, sig []byte) bool {
	point, err := new(edwards25519.Point).SetBytes(pub)
	if err != nil || !isCanonical(pub) {
		return false
	}
	if point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1 {
		return false
	}
	return ed25519.Verify(pub, msg, sig)
}

// isCanonical reports whether the key's y coordinate is below 2^255-19. The only other
// non-canonical encodings, those of x = -0, are points of small order.
func isCanonical(pub []byte) bool {
	for _, b := range pub[1:31] {
		if b != 0xff {
			return true
		}
	}
	return pub[31]&0x7f != 0x7f || pub[0] < 0xed
}
