package transport

import (
	"fmt"
	"testing"
	"time"
)

// resendsOfWrites makes a hundred writes to learn from, and returns the resends of the next hundred.
func resendsOfWrites(writer *testPeer, next func(i int) (*testPeer, time.Duration)) uint64 {
	var before uint64
	for i := range 200 {
		if i == 100 {
			before = writer.Stats().Resends
		}
		replica, sync := next(i)
		writer.ask(ping, replica, order{})
		writer.ask(write, replica, order{Work: sync})
	}
	return writer.Stats().Resends - before
}

func TestSlowSyncsDoNotDoubleTheWrites(t *testing.T) {
	for _, sync := range []time.Duration{45 * time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond} {
		t.Run(fmt.Sprint(sync), func(t *testing.T) {
			inNetwork(t, func(t *testing.T, n *testNetwork) {
				a, b := n.start(1, unlimited), n.start(2, unlimited)
				if resends := resendsOfWrites(a, func(int) (*testPeer, time.Duration) { return b, sync }); resends > 5 {
					t.Errorf("%d resends in 100 writes", resends)
				}
				resendsOfWrites(a, func(int) (*testPeer, time.Duration) { return b, 0 })
				n.loseNth(a.peer.Addr, 1)
				wantTrips(t, "a lost write, once the disk is quick again,", a.ask(write, b, order{}), 2)
			})
		})
	}
}

// A lease waits for the pull, which syncs nothing at its server and is ignored when that is short of upload.
func TestALostPullIsRepeatedAtOnceHoweverSlowTheLastOnesWere(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b := n.start(1, unlimited), n.start(2, unlimited)
		pull := write
		pull.Urgent = true
		for range 100 {
			a.ask(ping, b, order{})
			a.ask(pull, b, order{Work: 400 * time.Millisecond})
		}
		n.loseNth(a.peer.Addr, 1)
		wantTrips(t, "a lost pull", a.ask(pull, b, order{}), 2)
	})
}

func TestNeitherLossNorOneSlowReplicaDelaysResends(t *testing.T) {
	for name, loss := range map[string]float64{"loss": 0.3, "one slow replica": 0} {
		t.Run(name, func(t *testing.T) {
			inNetwork(t, func(t *testing.T, n *testNetwork) {
				a, quick, slow := n.start(1, unlimited), n.start(2, unlimited), n.start(3, unlimited)
				n.set(faults{loss: loss})
				resendsOfWrites(a, func(i int) (*testPeer, time.Duration) {
					if loss == 0 && i%5 == 0 {
						return slow, 3 * time.Second
					}
					return quick, 4 * time.Millisecond
				})
				if allowed := a.Handling(write.Code); allowed > minResendSlack/2 {
					t.Errorf("a resend waits %v longer", allowed)
				}
			})
		})
	}
}
