package transport

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/knownbug"
)

// peakAcrossARestart returns the most that 10 s held, in bit/s. A crash hands nothing on.
func peakAcrossARestart(t *testing.T, n *testNetwork, crash bool) int {
	const run, servers = 5 * time.Second, 10
	var both meteredSocket
	var lately []uint32
	var wg sync.WaitGroup
	defer wg.Wait()
	for i := range 2 {
		socket := &meteredSocket{testSocket: n.listen(testAddr(0))}
		b := socket.start(t)
		b.CountAsSent(lately, 0)
		var searches outcomes
		for server := range servers {
			searches.offer(&wg, b, n.start(1+i*servers+server, unlimited), page, 100, 10*time.Millisecond, run)
		}
		time.Sleep(run)
		if _ = b.Close(); !crash {
			lately = b.SentLately()
		}
		both.at, both.bytes = append(both.at, socket.at...), append(both.bytes, socket.bytes...)
	}
	return both.peak()
}

func TestTheCeilingSpansARestart(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		if peak := peakAcrossARestart(t, n, false); peak > 1_000_000 || peak < 800_000 {
			t.Errorf("10 s held %d bit/s", peak)
		}
	})
}

func TestKnownBugAQuickRestartAfterACrashPassesTheCeiling(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		knownbug.Always(t, func() error {
			if peak := peakAcrossARestart(t, n, true); peak > 1_000_000 {
				return fmt.Errorf("10 s held %d bit/s", peak)
			}
			return nil
		})
	})
}
