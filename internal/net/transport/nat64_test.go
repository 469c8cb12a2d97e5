package transport

import (
	"context"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// translated is a socket without IPv4, whose translator knows one server.
type translated struct {
	*testSocket
	server, alias netip.AddrPort
}

func (s translated) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	if to != s.alias {
		return 0, syscall.ENETUNREACH
	}
	return s.testSocket.WriteToUDPAddrPort(b, s.server)
}

func (s translated) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	n, _, err := s.testSocket.ReadFromUDPAddrPort(b)
	return n, s.alias, err
}

func TestAPeerWithoutIPv4CallsThroughNAT64(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		addr, alias := netip.MustParseAddrPort("192.0.2.1:7"), netip.MustParseAddrPort("[64:ff9b::192.0.2.1]:7")
		server := must(New(Config{Conn: n.listen(addr), Key: testKey(1)}))
		defer server.Close()
		serveOrders(server)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		conn := translated{n.listen(testAddr(2)), addr, alias}
		welcome, err := Hello(ctx, conn, nil, alias)
		if err != nil || welcome.Peer.Addr != addr {
			t.Fatalf("the seed is at %v: %v", welcome.Peer.Addr, err)
		}
		phone := must(New(Config{Conn: conn, Key: testKey(2)}))
		defer phone.Close()
		if _, err := page.Call(ctx, phone, welcome.Peer, order{Bytes: pageBytes}); err != nil {
			t.Error(err)
		}
	})
}

func TestNAT64NeverStandsForALocalAddress(t *testing.T) {
	for _, local := range []string{"127.0.0.1", "192.168.1.1", "169.254.0.1"} {
		if addr := netip.MustParseAddrPort("[64:ff9b::" + local + "]:7"); unmap(addr) != addr {
			t.Errorf("%v is taken for %v", addr, unmap(addr))
		}
	}
}

// deadRoute has an IPv4 route that takes every packet and leads nowhere, as a link-local one does,
// and a translator. Once it is mended it has IPv4 and no translator.
type deadRoute struct {
	translated
	mended *atomic.Bool
}

func (s deadRoute) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	switch {
	case s.mended.Load():
		return s.testSocket.WriteToUDPAddrPort(b, to)
	case to.Addr().Is4():
		return len(b), nil
	}
	return s.translated.WriteToUDPAddrPort(b, to)
}

func (s deadRoute) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	n, from, err := s.testSocket.ReadFromUDPAddrPort(b)
	if !s.mended.Load() {
		from = s.alias
	}
	return n, from, err
}

func TestNAT64IsUsedBesideADeadIPv4Route(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		addr, alias := netip.MustParseAddrPort("192.0.2.1:7"), netip.MustParseAddrPort("[64:ff9b::192.0.2.1]:7")
		server := must(New(Config{Conn: n.listen(addr), Key: testKey(1)}))
		defer server.Close()
		serveOrders(server)
		within := func(limit time.Duration) context.Context {
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			t.Cleanup(cancel)
			return ctx
		}
		conn := deadRoute{translated{n.listen(testAddr(2)), addr, alias}, new(atomic.Bool)}
		welcome, err := Hello(within(time.Second), conn, nil, alias)
		if err != nil {
			t.Fatal(err)
		}
		laptop := must(New(Config{Conn: conn, Key: testKey(2)}))
		defer laptop.Close()
		for _, mended := range []bool{false, true, false} {
			conn.mended.Store(mended)
			for range 2 * probeEvery / time.Second {
				_, err = ping.Call(within(time.Second), laptop, welcome.Peer, order{})
			}
			if err != nil {
				t.Errorf("with IPv4 working %t: %v", mended, err)
			}
		}
	})
}
