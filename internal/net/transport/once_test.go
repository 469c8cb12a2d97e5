package transport

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

func TestCopiesOfAPullLeaveTheResendsToTheCaller(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b := n.start(1, unlimited), n.start(2, unlimited)
		start := time.Now()
		n.set(faults{lose: func(d datagram) bool {
			isPull := d.from == a.peer.Addr && time.Since(start) > 0
			for i := 0; isPull && i < 10; i++ {
				time.AfterFunc(testRTT/2, func() { b.socket.deliver(d) })
			}
			return false
		}})
		const size = 40_000
		err := a.try(write, b, order{Bytes: size}, time.Minute)
		if stats := b.Stats(); err != nil || stats.Served != 1 || stats.BytesSent[Publish] > size*5/4 {
			t.Errorf("%v after %d runs and %d bytes", err, stats.Served, stats.BytesSent[Publish])
		}
	})
}

func TestCallerIsToldWhenItsResendsAreSpent(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b := n.start(1, unlimited), n.start(2, unlimited)
		n.set(faults{lose: func(d datagram) bool { return d.from == b.peer.Addr && len(d.data) > 500 }})
		if err := a.try(write, b, order{Bytes: 10_000}, 5*time.Minute); !errors.Is(err, ErrBusy) || b.Stats().Served != 1 {
			t.Errorf("%v after %d runs", err, b.Stats().Served)
		}
	})
}

func TestCallerThatIsHeardIsNotForgotten(t *testing.T) {
	for _, c := range []struct{ handler, want error }{
		{nil, ErrBusy}, // every resend of the reply was lost
		{errors.New("failed"), ErrRefused},
		{ErrSilent, context.DeadlineExceeded},
	} {
		inNetwork(t, func(t *testing.T, n *testNetwork) {
			a, b := n.start(1, unlimited), n.start(2, unlimited)
			write.Handle(b.Endpoint, func(context.Context, peerid.Peer, order) ([]byte, error) { return nil, c.handler })
			start := time.Now()
			n.set(faults{lose: func(d datagram) bool { return d.from == b.peer.Addr && time.Since(start) < time.Minute }})
			if err := a.try(write, b, order{}, 2*time.Minute); !errors.Is(err, c.want) || b.Stats().Served != 1 {
				t.Errorf("a handler that returns %v: %v after %d runs", c.handler, err, b.Stats().Served)
			}
		})
	}
}

func TestExchangeOutlastsTwoLostResendsAtTheLongestDelay(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b := n.start(1, unlimited), n.start(2, unlimited)
		var lastSent time.Time
		lostResends := 0
		n.set(faults{lose: func(d datagram) bool {
			if d.from == b.peer.Addr {
				return lostResends < 2
			}
			lose := !lastSent.IsZero() && time.Since(lastSent) >= maxResendDelay && lostResends < 2
			if lastSent = time.Now(); lose {
				lostResends++
			}
			return lose
		}})
		if a.ask(write, b, order{}); b.Stats().Served != 1 {
			t.Errorf("%d runs", b.Stats().Served)
		}
	})
}
