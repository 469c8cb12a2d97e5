package transport

import (
	"fmt"
	"net/netip"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// policedSocket passes short bursts at full speed, and drops the excess.
type policedSocket struct {
	*testSocket
	bytes *rate.Limiter
}

func (s policedSocket) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	if !s.bytes.AllowN(time.Now(), wireBytes(len(b), to)) {
		return len(b), nil
	}
	return s.testSocket.WriteToUDPAddrPort(b, to)
}

func TestKnownBugALinkThatPassesBurstsIsMeasuredAsWide(t *testing.T) {
	const link, burst = 128_000, 20_000
	knownbug.InOneOf(t, 8, func(t *testing.T) (bug error) {
		inNetwork(t, func(t *testing.T, n *testNetwork) {
			socket := policedSocket{n.listen(testAddr(0)), rate.NewLimiter(link/8, burst)}
			e := startOn(t, socket, 0, Config{})
			serveOrders(e)
			server := &testPeer{Endpoint: e, peer: peerid.Peer{ID: e.ID(), Addr: socket.addr}, t: t}
			var wg sync.WaitGroup
			defer wg.Wait()
			for i := range 10 {
				new(outcomes).offer(&wg, n.start(10+i, unlimited), server, page, 1000, 100*time.Millisecond, time.Minute)
			}
			time.Sleep(5 * time.Second)
			partners := startPartners(n, Config{})
			for range 5 {
				server.GaugeLink(t.Context(), partners)
			}
			if peak := peakUpload(server, 15*time.Second); peak > 2*link {
				bug = fmt.Errorf("%d bit/s are sent on a link of %d", peak, link)
			}
		})
		return bug
	})
}
