package transport

import (
	"bytes"
	"context"
	"net/netip"
	"testing"
	"time"
)

var ours, theirs = Secret(bytes.Repeat([]byte{1}, 32)), Secret(bytes.Repeat([]byte{2}, 32))

func TestMembersOfAClosedNetworkTalkAcrossARestart(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		closed := Config{Secret: ours}
		a, b := n.start(1, closed), n.start(2, closed)
		if welcome, err := Hello(t.Context(), n.listen(testAddr(3)), ours, b.peer.Addr); welcome.Peer != b.peer {
			t.Errorf("welcomed by %v, %v", welcome.Peer, err)
		}
		wantTrips(t, "a first call", a.ask(ping, b, order{}), 1)
		_ = b.Close()
		b = n.start(2, closed)
		wantTrips(t, "a call after the restart", a.ask(ping, b, order{}), 1)

		spare := must(a.Beside(n.listen(testAddr(4))))
		defer spare.Close()
		must(ping.Call(t.Context(), spare, b.peer, order{}))
	})
}

func TestAClosedPeerSendsAStrangerNothing(t *testing.T) {
	for name, secret := range map[string]Secret{"no secret": nil, "another secret": theirs} {
		t.Run(name, func(t *testing.T) {
			inNetwork(t, func(t *testing.T, n *testNetwork) {
				member := n.start(1, Config{Secret: ours, OnOtherNetwork: func(netip.AddrPort) {}})
				stranger := n.start(2, Config{Secret: secret})
				member.sendHello(ours.hello(1), stranger.peer.Addr) // as to an address that a member once had
				time.Sleep(time.Second)
				n.takeLog()

				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				_, _ = stranger.Hello(ctx, member.peer.Addr)
				_ = stranger.try(page, member, order{}, time.Minute)
				for _, version := range []byte{0, WireVersion, WireVersion + 1} {
					for kind := range numKinds + 1 {
						for _, size := range []int{2, prefixBytes, 60, helloBytes, maxDatagram} {
							junk := bytes.Repeat([]byte{9}, size)
							junk[0], junk[1] = version, byte(kind)
							must(stranger.socket.WriteToUDPAddrPort(junk, member.peer.Addr))
							time.Sleep(probeEvery)
						}
					}
				}
				if sent, received := traffic(n.takeLog(), member.peer.Addr); sent > 0 || received == 0 {
					t.Errorf("%d bytes drew %d", received, sent)
				}
			})
		})
	}
}
