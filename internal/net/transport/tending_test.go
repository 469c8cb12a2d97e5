package transport

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// After a mass restart every peer has more to ask than it can send. If none answered, that would never end.
func TestAPeerWithABacklogOfUpkeepStillAnswersOthers(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		const span, pings = 5 * time.Second, 20
		busy, asker, other := n.start(0, Config{}), n.start(1, Config{}), n.start(2, unlimited)
		var wg sync.WaitGroup
		wg.Go(func() {
			for range (span + 2*time.Second) / (5 * time.Millisecond) {
				wg.Go(func() { _ = busy.try(ping, other, order{Cargo: make([]byte, 1000)}, time.Second) })
				time.Sleep(5 * time.Millisecond)
			}
		})
		time.Sleep(2 * time.Second)
		var asked outcomes
		asked.offer(&wg, asker, busy, ping, 100, span/pings, span)
		if wg.Wait(); asked.served.Load() != pings {
			t.Errorf("%d of %d pings were answered", asked.served.Load(), pings)
		}
	})
}

func TestACallThatNeverLeftSaysSo(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		busy, other := n.start(0, Config{}), n.start(1, unlimited)
		if err := busy.try(ping, other, order{}, testRTT/4); err == nil || errors.Is(err, ErrUnsent) {
			t.Errorf("one that was not answered in time gives %v", err)
		}
		var wg sync.WaitGroup
		var unsent atomic.Int64
		for range 500 {
			wg.Go(func() {
				if errors.Is(busy.try(ping, other, order{Cargo: make([]byte, 1000)}, time.Second), ErrUnsent) {
					unsent.Add(1)
				}
			})
		}
		if wg.Wait(); unsent.Load() < 200 {
			t.Errorf("%d of 500 say so, though the budget covers under half", unsent.Load())
		}
	})
}
