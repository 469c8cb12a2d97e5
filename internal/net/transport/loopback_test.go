package transport

import (
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

func TestTheBudgetBeginsWithTheFirstDatagramBeyondLoopback(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		at := func(addr netip.AddrPort, host int, cfg Config) *testPeer {
			e := startOn(t, n.listen(addr), host, cfg)
			return &testPeer{Endpoint: e, peer: peerid.Peer{ID: e.ID(), Addr: addr}, t: t}
		}
		joiner := at(testAddr(0), 0, Config{FreeOnLoopback: true})
		for host, c := range []struct {
			addr   netip.AddrPort
			budget int
		}{
			{netip.MustParseAddrPort("127.0.0.1:4000"), -1},
			{testAddr(2), DefaultUploadBitsPerSecond},
			{netip.MustParseAddrPort("127.0.0.1:4001"), DefaultUploadBitsPerSecond},
		} {
			if err := joiner.try(ping, at(c.addr, host+1, Config{}), order{}, time.Second); err != nil || joiner.Budget() != c.budget {
				t.Errorf("after a call to %v the budget is %d: %v", c.addr, joiner.Budget(), err)
			}
		}
	})
}
