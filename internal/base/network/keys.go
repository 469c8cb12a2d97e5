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

// nonceBits is what a nonce needs beyond a key's work. A try at one is a hash alone, and a try at a key
// is a step on the curve too, so with these bits neither way to an identity is much the cheaper.
const nonceBits = 6

// ProvesWork reports whether an author has paid for a key: by grinding the key itself, with a nonce of zero,
// or else by grinding a nonce for it.
func ProvesWork(pub []byte, nonce uint64, work int) bool {
	if ground := HasWork(pub, work); ground || nonce == 0 {
		return ground && nonce == 0
	}
	return nonceFits(pub, nonce, work)
}

func nonceFits(pub []byte, nonce uint64, work int) bool {
	return HasWork(binary.BigEndian.AppendUint64(append(make([]byte, 0, 40), pub...), nonce), work+nonceBits)
}

// FindNonce returns the least nonce that proves work for a key, so that all of an author's devices find the same.
func FindNonce(ctx context.Context, pub []byte, work int) (uint64, error) {
	if HasWork(pub, work) {
		return 0, nil
	}
	for nonce := uint64(1); nonce%4096 != 0 || ctx.Err() == nil; nonce++ {
		if nonceFits(pub, nonce, work) {
			return nonce, nil
		}
	}
	return 0, ctx.Err()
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

// Sign gives the standard library's signature, in about three fifths of the time.
func Sign(key ed25519.PrivateKey, msg []byte) []byte { return voi.Sign(voi.PrivateKey(key), msg) }

// Verify is the one signature rule: the standard library's, less the keys that are not
// canonically encoded or have small order. Anyone can sign for a key of small order.
//
// curve25519-voi takes about half the time. Its batches are not used, since they multiply by the
// cofactor and so accept signatures that the standard library rejects.
func Verify(pub, msg, sig []byte) bool {
	rule := voi.VerifyOptions{AllowSmallOrderR: true, CofactorlessVerify: true}
	return len(pub) == ed25519.PublicKeySize && voi.VerifyWithOptions(pub, msg, sig, &voi.Options{Verify: &rule})
}

// VerifyEach reports whether signatures holds each key's signature of a message, one after another. verify is Verify, or a stand-in.
func VerifyEach[Key ~[32]byte](verify func(key, message, signature []byte) bool, keys []Key, message, signatures []byte) bool {
	if len(keys) == 0 || len(signatures) != len(keys)*ed25519.SignatureSize {
		return false
	}
	for i, key := range keys {
		if !verify(key[:], message, signatures[i*ed25519.SignatureSize:][:ed25519.SignatureSize]) {
			return false
		}
	}
	return true
}
