package transport

import (
	"hash/maphash"
	"sync"
	"testing"
	"time"
)

func TestFewSocketsAnswerForAnothersFlood(t *testing.T) {
	const now, sockets = time.Second, 50_000
	from := func(host int) *exchange { return &exchange{peer: &session{}, addr: testAddr(host)} }
	g := governor{bitsPerSecond: DefaultUploadBitsPerSecond, seed: maphash.MakeSeed()}
	g.spend(now, 1<<20)
	g.chargeSender(now, from(0), 1<<20)
	if !g.overShare(now, from(0)) {
		t.Error("a new key escapes its socket's share")
	}
	blamed := 0
	for i := range sockets {
		if g.overShare(now, from(1+i)) {
			blamed++
		}
	}
	if blamed > sockets/1000 {
		t.Errorf("%d of %d sockets are held to the flooder's share", blamed, sockets)
	}
}

func TestEmptyBucketLetsInOnlyTheSearchesThatPagesAreOwed(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		b := n.start(0, Config{})
		// The requests of a round arrive together, at a bucket that has just been overdrawn.
		admitted := func(m Method[order, []byte], size int, pause time.Duration) uint64 {
			time.Sleep(pause)
			before := b.Stats().Served
			var wg sync.WaitGroup
			for i := range 5 {
				a := n.start(1+i, unlimited)
				wg.Go(func() { _ = a.try(m, b, order{Bytes: size}, testRTT*3/4) })
			}
			b.mu.Lock()
			b.governor.bucket = pacer(b.now() + bucketDepth + testRTT*3/4)
			b.mu.Unlock()
			wg.Wait()
			return b.Stats().Served - before
		}
		got := [...]uint64{admitted(write, 10, 0), admitted(page, 10, 0), admitted(page, 4000, time.Second), admitted(page, 4000, 0)}
		if got != [...]uint64{0, 1, 1, 0} {
			t.Errorf("let in %v of five writes, small searches, pages and further pages", got)
		}
	})
}
