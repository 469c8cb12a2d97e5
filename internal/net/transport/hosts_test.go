package transport

import (
	"hash/maphash"
	"net/netip"
	"testing"
	"time"
)

func TestAHostIsSharedWhileSeveralOfItsSocketsAsk(t *testing.T) {
	for _, sockets := range [][]string{{"10.0.0.1:1", "10.0.0.1:2", "10.0.0.1:3"}, {"[fd00::1]:1", "[fd00::2]:1", "[fd00::3]:1"}} {
		var hosts hostTable
		seed := maphash.MakeSeed()
		asks := func(socket int, at time.Duration) bool {
			return hosts.isShared(seed, netip.MustParseAddrPort(sockets[socket]), at)
		}
		if first, again := asks(0, 0), asks(0, time.Second); first || again {
			t.Errorf("%s is shared though it asks alone", sockets[0])
		}
		asks(1, time.Second) // two sockets may have one tag
		if !asks(2, time.Second) || !asks(2, 2*time.Second) {
			t.Errorf("%v are not taken for one host", sockets)
		}
		if asks(2, hostSpan) {
			t.Errorf("%s is still shared after it has changed its socket", sockets[2])
		}
	}
}
