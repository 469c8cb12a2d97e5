package transport

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// The seed is given under the translator's prefix, as DNS64 would give it. Members are listed by their IPv4 addresses.
func TestKnownBugNAT64NeedsTheWellKnownPrefix(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		addr, alias := netip.MustParseAddrPort("192.0.2.1:7"), netip.MustParseAddrPort("[2001:db8:64::192.0.2.1]:7")
		server := must(New(Config{Conn: n.listen(addr), Key: testKey(1)}))
		defer server.Close()
		serveOrders(server)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		conn := translated{n.listen(testAddr(2)), addr, alias}
		member := must(Hello(ctx, conn, nil, alias)).Peer
		member.Addr = addr
		phone := must(New(Config{Conn: conn, Key: testKey(2)}))
		defer phone.Close()
		knownbug.Always(t, func() error {
			_, err := ping.Call(ctx, phone, member, order{})
			return err
		})
	})
}
