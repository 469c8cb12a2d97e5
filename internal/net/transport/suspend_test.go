package transport

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

// sleepingSocket holds every datagram until its device wakes.
type sleepingSocket struct {
	*testSocket
	wakes time.Time
}

func (s sleepingSocket) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	time.Sleep(time.Until(s.wakes))
	return s.testSocket.WriteToUDPAddrPort(b, to)
}

// The datagram opens a NAT when it leaves, so its destination must not then pass for a stranger.
func TestADatagramHeldUpByANapCountsFromWhenItLeaves(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		const nap = 3 * destinationSpan
		caller := n.start(2, Config{})
		sleeper := startOn(t, sleepingSocket{n.listen(testAddr(1)), time.Now().Add(nap)}, 1, Config{})
		echo := Method[int, int]{Code: 9, Class: Membership}
		echo.Handle(sleeper, func(_ context.Context, _ peerid.Peer, v int) (int, error) { return v, nil })
		// The caller gives up before it would resend, so one reply is all that the sleeper ever sends.
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if _, err := echo.Call(ctx, caller.Endpoint, peerid.Peer{ID: sleeper.ID(), Addr: testAddr(1)}, 0); err == nil {
			t.Fatal("a sleeper answered")
		}
		time.Sleep(nap + time.Second)
		if sent, _ := traffic(n.takeLog(), testAddr(1)); sent == 0 || !sleeper.SentTo(caller.peer.Addr) {
			t.Errorf("after sending it %d bytes on waking, the caller counts as a stranger", sent)
		}
	})
}
