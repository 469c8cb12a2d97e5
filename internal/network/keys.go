package network

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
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
//
// curve25519-voi takes about half the time. Its batches are not used, since they multiply by the
// cofactor and so accept signatures that the standard library rejects.
func Verify(pub, msg, sig []byte) bool {
	rule := voi.VerifyOptions{AllowSmallOrderR: true, CofactorlessVerify: true}
	return len(pub) == ed25519.PublicKeySize && voi.VerifyWithOptions(pub, msg, sig, &voi.Options{Verify: &rule})
}
