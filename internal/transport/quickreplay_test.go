package transport

import (
	"sync"
	"testing"
	"time"
)

func TestARecordedRequestDoesNotRunAgainAfterAQuickRestart(t *testing.T) {
	for _, skew := range []time.Duration{0, maxAhead} {
		inNetwork(t, func(t *testing.T, n *testNetwork) {
			a, b := n.start(1, offBy(skew)), n.start(2, Config{})
			a.ask(ping, b, order{})
			recorded := n.takeLog()
			_, _ = a.Close(), b.Close()
			b = n.start(2, Config{HasRunBefore: true})
			if replay(recorded, a.peer.Addr, n.listen(testAddr(3))); b.Stats().Served > 0 {
				t.Errorf("a request of a clock that is %v ahead has run again", skew)
			}
		})
	}
}

func TestARestartedPeerAnswersItsNeighboursWhileItIsBusy(t *testing.T) {
	for _, before := range []bool{false, true} {
		inNetwork(t, func(t *testing.T, n *testNetwork) {
			const span = 4 * time.Second
			b, neighbour := n.start(0, Config{HasRunBefore: before}), n.start(1, unlimited)
			var wg sync.WaitGroup
			var pages outcomes
			for i := range 100 {
				pages.offer(&wg, n.start(10+i, unlimited), b, page, 4000, 200*time.Millisecond, span)
				time.Sleep(2 * time.Millisecond)
			}
			var slowest time.Duration
			for end := time.Now().Add(span); time.Now().Before(end); {
				slowest = max(slowest, neighbour.ask(ping, b, order{}))
			}
			wg.Wait()
			t.Logf("has run before: %t; slowest heartbeat %v; pages: %d served, %d busy, %d unanswered", before, slowest, pages.served.Load(), pages.busy.Load(), pages.silent.Load())
		})
	}
}
