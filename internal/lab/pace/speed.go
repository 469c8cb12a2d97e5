package pace

import (
	"crypto/ed25519"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Speed times all cores at work like that of packed peers: a part cryptography, and more waiting for memory.
// It returns rounds a second, which mean something only beside another machine's.
func Speed(length time.Duration) float64 {
	const cells, missesARound = 1 << 26, 500
	// One cycle through all cells, in an order that no processor foresees.
	next := make([]uint32, cells)
	for i := range next {
		next[i] = (uint32(i)*1664525 + 1013904223) % cells
	}
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	var rounds atomic.Int64
	var cores sync.WaitGroup
	end := time.Now().Add(length)
	for core := range runtime.GOMAXPROCS(0) {
		cores.Go(func() {
			for at := uint32(core); time.Now().Before(end); rounds.Add(1) {
				for range missesARound {
					at = next[at]
				}
				message := []byte{byte(at)}
				ed25519.Verify(key.Public().(ed25519.PublicKey), message, ed25519.Sign(key, message))
			}
		})
	}
	cores.Wait()
	return float64(rounds.Load()) / length.Seconds()
}
