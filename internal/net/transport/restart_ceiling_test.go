package transport

import (
	"sync"
	"testing"
	"time"
)

// peakAcrossARestart returns the most that 10 s held, in bit/s. A crash hands on only what was noted when SentMore last rang.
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
		for end, ended := time.After(run), false; !ended; {
			select {
			case <-b.SentMore():
				lately = b.SentLately()
			case <-end:
				ended = true
			}
		}
		if _ = b.Close(); !crash {
			lately = b.SentLately()
		}
		both.at, both.bytes = append(both.at, socket.at...), append(both.bytes, socket.bytes...)
	}
	return both.peak()
}

func TestTheCeilingSpansARestart(t *testing.T) {
	for _, crash := range []bool{false, true} {
		inNetwork(t, func(t *testing.T, n *testNetwork) {
			if peak := peakAcrossARestart(t, n, crash); peak > 1_000_000 || peak < 800_000 {
				t.Errorf("10 s held %d bit/s (crash: %t)", peak, crash)
			}
		})
	}
}
