package transport

import (
	"testing"
	"time"
)

func TestAnswersToAbandonedCallsShowASlowerLink(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		phone := n.start(1, Config{})
		servers := []*testPeer{n.start(2, Config{}), n.start(3, Config{}), n.start(4, Config{})}
		for range 40 {
			phone.ask(ping, servers[0], order{})
		}
		phone.socket.setLink(time.Second, 5_000_000)
		for _, server := range servers {
			if phone.try(ping, server, order{}, 500*time.Millisecond) == nil {
				t.Fatal("the call was answered in time")
			}
		}
		time.Sleep(2 * time.Second)
		if _, stale := phone.RTT(servers[0].ID()); stale || phone.TypicalRTT() < 2*time.Second {
			t.Errorf("the typical round trip is %v; the old estimate is kept: %v", phone.TypicalRTT(), stale)
		}
	})
}

func TestSlowPeersAmongUsualOnesShowNoChangeOfLink(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		phone, usual := n.start(1, Config{}), n.start(2, Config{})
		for host := range 10 {
			slow := n.start(3+host, Config{})
			slow.socket.setLink(time.Second, 5_000_000)
			for _, server := range []*testPeer{usual, usual, usual, usual, slow, slow, slow} {
				phone.ask(ping, server, order{})
			}
			if typical := phone.TypicalRTT(); typical > 2*testRTT {
				t.Fatalf("the typical round trip is %v", typical)
			}
		}
	})
}

func TestOneVoidTokenHasTheOtherRequestsPadded(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		phone, first, second := n.start(1, Config{}), n.start(2, Config{}), n.start(3, Config{})
		for _, server := range []*testPeer{first, second} {
			phone.ask(page, server, order{Bytes: pageBytes})
			phone.mu.Lock()
			phone.sessions.find(server.ID()).token[1]++ // as if it were for another address
			phone.mu.Unlock()
		}
		wantTrips(t, "the page that shows the move", phone.ask(page, first, order{Bytes: pageBytes}), 2)
		wantTrips(t, "the next page", phone.ask(page, second, order{Bytes: pageBytes}), 1)
		n.takeLog()
		phone.ask(page, second, order{Bytes: pageBytes})
		if sent, _ := traffic(n.takeLog(), phone.peer.Addr); sent > 300 {
			t.Errorf("with a new token a request takes %d bytes", sent)
		}
	})
}
