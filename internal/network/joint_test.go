package network

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
)

func signedByFour(message []byte) (keys [][32]byte, signatures [][]byte) {
	for i := range 4 {
		secret := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", i))
		keys, signatures = append(keys, [32]byte(secret[ed25519.SeedSize:])), append(signatures, ed25519.Sign(secret, message))
	}
	return keys, signatures
}

func TestAJointSignatureNeedsEveryKeysOwn(t *testing.T) {
	message := []byte("admit")
	keys, signatures := signedByFour(message)
	joint := Join(keys, message, signatures)
	if !VerifyJoint(keys, message, joint) {
		t.Fatal("a good joint signature is refused")
	}
	for i := range joint {
		altered := slices.Clone(joint)
		if altered[i] ^= 1 << (i % 8); VerifyJoint(keys, message, altered) {
			t.Errorf("byte %d can be changed", i)
		}
	}
	_, others := signedByFour([]byte("other"))
	for i := range keys {
		mixed := slices.Clone(signatures)
		if mixed[i] = others[i]; VerifyJoint(keys, message, Join(keys, message, mixed)) {
			t.Errorf("key %d need not have signed", i)
		}
	}
	// The identity point as key and as R, with an s of zero, satisfies the equation for any message.
	weak, blank := [][32]byte{{1}}, append([]byte{1}, make([]byte, 63)...)
	for name, passes := range map[string]bool{
		"another message":     VerifyJoint(keys, []byte("other"), joint),
		"another order":       VerifyJoint([][32]byte{keys[1], keys[0], keys[2], keys[3]}, message, joint),
		"fewer keys":          VerifyJoint(keys[:3], message, joint),
		"no keys":             VerifyJoint(keys[:0], message, make([]byte, half)),
		"a key of low order":  VerifyJoint(weak, message, blank),
		"a missing signature": VerifyJoint(keys, message, Join(keys, message, signatures[:3])),
	} {
		if passes {
			t.Errorf("it passes with %s", name)
		}
	}
}

func BenchmarkFourSignatures(b *testing.B) {
	message := []byte("admit")
	keys, signatures := signedByFour(message)
	joint := Join(keys, message, signatures)
	b.Run("apart", func(b *testing.B) {
		for b.Loop() {
			for i, key := range keys {
				Verify(key[:], message, signatures[i])
			}
		}
	})
	b.Run("joint", func(b *testing.B) {
		for b.Loop() {
			VerifyJoint(keys, message, joint)
		}
	})
}
