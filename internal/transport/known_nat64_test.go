package transport

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/knownbug"
)

// deadRoute also has an IPv4 route that takes every packet and leads nowhere, as a link-local one does.
type deadRoute struct{ translated }

func (s deadRoute) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	if to.Addr().Is4() {
		return len(b), nil
	}
	return s.translated.WriteToUDPAddrPort(b, to)
}

func TestKnownBugNAT64GoesUnusedBesideADeadIPv4Route(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		addr, alias := netip.MustParseAddrPort("192.0.2.1:7"), netip.MustParseAddrPort("[64:ff9b::192.0.2.1]:7")
		server := must(New(Config{Conn: n.listen(addr), Key: testKey(1)}))
		defer server.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		knownbug.Always(t, func() error {
			_, err := Hello(ctx, deadRoute{translated{n.listen(testAddr(2)), addr, alias}}, nil, alias)
			return err
		})
	})
}
