package overlay

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/murmur-search/murmur/internal/network"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/transport"
)

// BenchmarkFakeNearness counts the keys that an attacker draws until three, none of them a member,
// lie near an author's shard. Each key would also need its proof of work.
func BenchmarkFakeNearness(b *testing.B) {
	random, rules := rand.NewChaCha8([32]byte{}), network.Rules{}
	draw := func() (place, home ring.Position) {
		key, _ := network.NewKey(b.Context(), random, 0)
		public := [32]byte(key[ed25519.SeedSize:])
		return rules.Position(transport.Peer{ID: public}), shard.Author(public, shard.Claims).Home
	}
	for name, members := range map[string]float64{"1000": 1000, "200000": 200000} {
		window := ring.Position(nearGaps / members * ringSize)
		b.Run("a given author/"+name, func(b *testing.B) {
			keys := 0
			for b.Loop() {
				_, home := draw()
				for near := 0; near < ring.Quorum; keys++ {
					place, _ := draw()
					near += btoi(place-home <= window)
				}
			}
			b.ReportMetric(float64(keys)/float64(b.N), "keys")
		})
		b.Run("any author/"+name, func(b *testing.B) {
			keys := 0
			for b.Loop() {
				var homes []ring.Position
				var near []int
				for places := []ring.Position(nil); !slices.Contains(near, ring.Quorum); keys++ {
					place, home := draw()
					for i := range homes {
						near[i] += btoi(place-homes[i] <= window)
					}
					places, homes, near = append(places, place), append(homes, home), append(near, 0)
					for _, p := range places {
						near[len(near)-1] = min(near[len(near)-1]+btoi(p-home <= window), ring.Quorum)
					}
				}
			}
			b.ReportMetric(float64(keys)/float64(b.N), "keys")
		})
	}
}
