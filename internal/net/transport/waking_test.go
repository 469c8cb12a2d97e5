package transport

import (
	"net/netip"
	"sync"
	"testing"
	"time"
)

// frozenSocket is not read until its process wakes.
type frozenSocket struct {
	*testSocket
	wakes time.Time
}

func (s frozenSocket) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	time.Sleep(time.Until(s.wakes))
	return s.testSocket.ReadFromUDPAddrPort(b)
}

func (n *testNetwork) startFrozen(host int, freeze time.Duration) *testPeer {
	socket := n.listen(testAddr(host))
	e := startOn(n.t, frozenSocket{socket, time.Now().Add(freeze)}, host, Config{})
	p := &testPeer{Endpoint: e, socket: socket, t: n.t}
	p.peer.ID, p.peer.Addr = e.ID(), socket.addr
	return p
}

func TestAWakingPeerSpendsNothingOnSearchesThatHaveEnded(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		const freeze = 4 * time.Second
		frozen := n.startFrozen(0, freeze)
		var wg sync.WaitGroup
		for i := range 30 {
			reader := n.start(10+i, unlimited)
			wg.Go(func() { _ = reader.try(page, frozen, order{Bytes: pageBytes}, 300*time.Millisecond) })
			time.Sleep(50 * time.Millisecond)
		}
		wg.Wait()
		time.Sleep(time.Until(frozen.epoch.Add(freeze - testRTT/2 - time.Millisecond)))
		took := n.start(1, unlimited).ask(page, frozen, order{Bytes: pageBytes})
		wantTrips(t, "a search of the freeze's last moment", took, 1)
		if sent, _ := traffic(n.takeLog(), frozen.peer.Addr); sent > 6*pageBytes || frozen.ShortOfUpload() {
			t.Errorf("it sent %d bytes on waking", sent)
		}
	})
}

// A ping that ran out of time before its next resend would have the peer suspected.
func TestAWakingPeerAnswersEveryOtherCallOnceAndAtOnce(t *testing.T) {
	for _, m := range []Method[order, []byte]{ping, write, bulk} {
		inNetwork(t, func(t *testing.T, n *testNetwork) {
			const freeze, callers = 4 * time.Second, 20
			frozen := n.startFrozen(0, freeze)
			var wg sync.WaitGroup
			for i := range callers {
				caller := n.start(10+i, unlimited)
				wg.Go(func() {
					if err := caller.try(m, frozen, order{Bytes: 30}, freeze+testRTT); err != nil {
						t.Errorf("%v: %v", m.Class, err)
					}
				})
			}
			wg.Wait()
			if sent := frozen.Stats().PacketsSent; sent > callers*3/2 {
				t.Errorf("%v: %d calls drew %d datagrams", m.Class, callers, sent)
			}
		})
	}
}

func TestACallerWithASlowClockLosesNothingToAnIdlePeer(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		idle := n.start(0, Config{})
		slow := n.start(1, Config{Now: func() time.Time { return time.Now().Add(-5 * time.Second) }})
		time.Sleep(time.Minute)
		wantTrips(t, "a search", slow.ask(page, idle, order{Bytes: pageBytes}), 1)
		if dropped := idle.Stats().Drops[DropLate]; dropped > 0 {
			t.Errorf("%d datagrams were dropped", dropped)
		}
	})
}
