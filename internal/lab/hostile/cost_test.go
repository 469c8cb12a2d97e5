package hostile

import (
	"math/rand/v2"
	"testing"

	"github.com/murmur-search/murmur/internal/network"
)

// BenchmarkKeyTry times one try of an attacker who grinds keys. An identity takes 2^work of them.
func BenchmarkKeyTry(b *testing.B) {
	random := rand.NewChaCha8([32]byte{})
	for b.Loop() {
		if _, err := network.NewKey(b.Context(), random, 0); err != nil {
			b.Fatal(err)
		}
	}
}
