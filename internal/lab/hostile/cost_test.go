package hostile

import (
	"math/rand/v2"
	"testing"

	"filippo.io/edwards25519"

	"github.com/murmur-search/murmur/internal/base/network"
)

// BenchmarkKeyTry times one try at a key. An identity takes 2^work of them.
func BenchmarkKeyTry(b *testing.B) {
	b.Run("from a seed", func(b *testing.B) {
		random := rand.NewChaCha8([32]byte{})
		for b.Loop() {
			key, _ := network.NewKey(b.Context(), random, 0) // the source never fails
			network.HasWork(key[len(key)/2:], network.DefaultWork)
		}
	})
	// An attacker needs no seed, and can step from one public key to the next.
	b.Run("by addition", func(b *testing.B) {
		point, step := edwards25519.NewGeneratorPoint(), edwards25519.NewGeneratorPoint()
		for b.Loop() {
			network.HasWork(point.Add(point, step).Bytes(), network.DefaultWork)
		}
	})
	// A key that an app already holds pays with a nonce, which takes 64 times the tries.
	b.Run("at a nonce", func(b *testing.B) {
		keyAndNonce := make([]byte, 40)
		for b.Loop() {
			network.HasWork(keyAndNonce, network.DefaultWork)
		}
	})
}
