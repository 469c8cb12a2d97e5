package transport

import (
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

// meteredSocket notes when each datagram leaves. It holds them while its device is frozen.
type meteredSocket struct {
	*testSocket
	freezes, thaws time.Time

	mu    sync.Mutex
	at    []time.Time
	bytes []int
}

func (s *meteredSocket) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	if time.Now().After(s.freezes) {
		time.Sleep(time.Until(s.thaws))
	}
	s.mu.Lock()
	s.at, s.bytes = append(s.at, time.Now()), append(s.bytes, wireBytes(len(b), to))
	s.mu.Unlock()
	return s.testSocket.WriteToUDPAddrPort(b, to)
}

func (s *meteredSocket) start(t *testing.T) *testPeer {
	e := startOn(t, s, 0, Config{})
	serveOrders(e)
	return &testPeer{Endpoint: e, peer: peerid.Peer{ID: e.ID(), Addr: s.addr}, t: t}
}

// peak returns the highest rate over any 10 s, in bits a second.
func (s *meteredSocket) peak() (peak int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	first, sum := 0, 0
	for i, at := range s.at {
		for sum += s.bytes[i]; at.Sub(s.at[first]) > 10*time.Second; first++ {
			sum -= s.bytes[first]
		}
		peak = max(peak, sum*8/10)
	}
	return peak
}

func TestOwnSearchesKeepUnderTheCeilingAndStarveNoHeartbeat(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		const span = 25 * time.Second
		socket := &meteredSocket{testSocket: n.listen(testAddr(0))}
		b, neighbour := socket.start(t), n.start(1, unlimited)
		var wg sync.WaitGroup
		var searches, beats outcomes
		for i := range 10 {
			searches.offer(&wg, b, n.start(10+i, unlimited), page, 100, 10*time.Millisecond, span)
		}
		beats.offer(&wg, neighbour, b, ping, 30, 200*time.Millisecond, span)
		beats.offer(&wg, b, neighbour, ping, 30, 200*time.Millisecond, span)
		wg.Wait()
		if peak := socket.peak(); peak > 1_000_000 || peak < DefaultUploadBitsPerSecond {
			t.Errorf("peak upload %d bit/s", peak)
		}
		if beats.served.Load() != 250 || searches.served.Load() < 500 {
			t.Errorf("%d of 250 heartbeats and %d searches were answered", beats.served.Load(), searches.served.Load())
		}
	})
}

func TestWhatAFreezeHeldBackKeepsUnderTheCeiling(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		const span = 30 * time.Second
		socket := &meteredSocket{testSocket: n.listen(testAddr(0)), freezes: time.Now().Add(time.Second), thaws: time.Now().Add(15 * time.Second)}
		b := socket.start(t)
		var wg sync.WaitGroup
		var searches outcomes
		searches.offer(&wg, b, n.start(1, unlimited), page, 100, 2*time.Millisecond, span)
		wg.Wait()
		if peak := socket.peak(); peak > 1_000_000 || peak < 900_000 {
			t.Errorf("peak upload %d bit/s", peak)
		}
	})
}
