package transport

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/knownbug"
)

func TestKnownBugAQuickRestartPassesTheCeiling(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		const run, servers = 5 * time.Second, 10
		var both meteredSocket
		var wg sync.WaitGroup
		defer wg.Wait()
		for i := range 2 {
			socket := &meteredSocket{testSocket: n.listen(testAddr(0))}
			b := socket.start(t)
			var searches outcomes
			for server := range servers {
				searches.offer(&wg, b, n.start(1+i*servers+server, unlimited), page, 100, 10*time.Millisecond, run)
			}
			time.Sleep(run)
			_ = b.Close()
			both.at, both.bytes = append(both.at, socket.at...), append(both.bytes, socket.bytes...)
		}
		knownbug.Always(t, func() error {
			if peak := both.peak(); peak > 1_000_000 {
				return fmt.Errorf("10 s held %d bit/s", peak)
			}
			return nil
		})
	})
}
