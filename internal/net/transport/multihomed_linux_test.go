package transport

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/quietio"
)

// firewalled hears only from the address that it is connected to.
type firewalled struct{ *net.UDPConn }

func (c firewalled) WriteToUDPAddrPort(b []byte, _ netip.AddrPort) (int, error) { return c.Write(b) }

// Linux has all of 127/8 on its loopback, and left to itself answers from 127.0.0.1.
func TestAnswersLeaveFromTheAddressThatWasAsked(t *testing.T) {
	for _, network := range []string{"udp4", "udp"} {
		conn := must(net.ListenUDP(network, nil))
		server := startOn(t, quietio.UDP(conn), 1, unlimited)
		for host := range byte(3) {
			asked := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1 + host}), conn.LocalAddr().(*net.UDPAddr).AddrPort().Port())
			client := startOn(t, firewalled{must(net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(asked)))}, 2+int(host), unlimited)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			t.Cleanup(cancel)
			if _, err := client.Hello(ctx, asked); err != nil {
				t.Fatalf("%s: hello to %v: %v", network, asked, err)
			}
			if reply, err := page.Call(ctx, client, peerid.Peer{ID: server.ID(), Addr: asked}, order{Bytes: 5000}); err != nil || len(reply) != 5000 {
				t.Fatalf("%s: a call to %v: %v", network, asked, err)
			}
		}
	}
}
