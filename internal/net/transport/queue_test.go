package transport

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestQueuedCallsWaitWhereOthersAreRefused(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b, other := n.start(1, Config{}), n.start(2, Config{}), n.start(3, Config{})
		queued, slow := write, order{Work: time.Second}
		queued.Queued = true
		var calls sync.WaitGroup
		for range 3 * maxHandlersPerSender {
			calls.Go(func() { a.ask(queued, b, slow) })
		}
		synctest.Wait()
		wantTrips(t, "a call to another peer", a.ask(queued, other, order{}), 1)
		wantTrips(t, "a call that is not queued", a.ask(ping, b, order{}), 1)
		if err := a.try(queued, b, order{}, time.Second); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the last in line: %v", err)
		}
		calls.Wait()
		if len(a.queues) > 0 {
			t.Errorf("%d queues are left", len(a.queues))
		}

		for range 3 * maxHandlersPerSender {
			calls.Go(func() {
				if err := a.try(queued, b, slow, time.Hour); !errors.Is(err, ErrClosed) {
					t.Errorf("after closing: %v", err)
				}
			})
		}
		synctest.Wait()
		a.Close()
		calls.Wait()
	})
}
