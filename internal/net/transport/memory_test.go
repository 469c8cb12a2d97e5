package transport

import (
	"crypto/ed25519"
	"runtime"
	"testing"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

// BenchmarkFullSessionCache reports the heap of a peer that keeps meeting strangers, as in a large network.
func BenchmarkFullSessionCache(b *testing.B) {
	heap := func() float64 {
		runtime.GC()
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	_, key, _ := ed25519.GenerateKey(nil)
	keys, cache := newKeyring(key, [16]byte{}, nil), newSessionCache()
	before := heap()
	for i := 0; b.Loop(); i++ {
		b.StopTimer()
		peer, _, _ := ed25519.GenerateKey(nil)
		b.StartTimer()
		if s := cache.use(must(keys.newSession(peerid.ID(peer)))); i%2 == 0 {
			cache.answered(s, 1)
		}
	}
	b.ReportMetric((heap()-before)/1e6, "heap-MB")
	runtime.KeepAlive(cache)
}
