package transport

import (
	"bytes"
	"net/netip"
	"testing"
	"time"
)

// laterVersion makes the peer at addr seem to the others to speak the next version, and them the one before.
func (n *testNetwork) laterVersion(addr netip.AddrPort) {
	n.set(faults{lose: func(d datagram) bool {
		if d.from == addr {
			d.data[0]++
		} else if d.to == addr {
			d.data[0]--
		}
		return false
	}})
}

func TestBothSidesFindOutThatTheirVersionsDiffer(t *testing.T) {
	for name, theirs := range map[string]string{"one network": "rules", "two networks": "other"} {
		t.Run(name, func(t *testing.T) {
			inNetwork(t, func(t *testing.T, n *testNetwork) {
				a, b := n.start(1, Config{Greeting: []byte("rules")}), n.start(2, Config{Greeting: []byte(theirs)})
				n.laterVersion(b.peer.Addr)
				for range 2 {
					_ = a.try(ping, b, order{}, 2*probeEvery)
				}
				time.Sleep(time.Second)
				for p, want := range map[*testPeer]VersionError{a: {b.peer.Addr, WireVersion + 1}, b: {a.peer.Addr, WireVersion - 1}} {
					if got := p.OtherVersion(); (got != nil && *got == want) != (theirs == "rules") {
						t.Errorf("%v met %v", p.peer, got)
					}
				}
				time.Sleep(versionMemory)
				if a.OtherVersion() != nil || b.OtherVersion() != nil {
					t.Error("the report outlasts its cause")
				}
			})
		})
	}
}

func TestPacketsThatOnlyClaimAnotherVersionEarnLittleAndProveNothing(t *testing.T) {
	for _, size := range []int{prefixBytes, 60, 100, maxDatagram} {
		inNetwork(t, func(t *testing.T, n *testNetwork) {
			a, stranger := n.start(1, Config{}), n.listen(testAddr(2))
			a.sendHello(Secret(nil).hello(1), stranger.addr)
			n.takeLog()
			for kind := range numKinds {
				junk := bytes.Repeat([]byte{WireVersion + 1}, size)
				junk[1] = byte(kind)
				must(stranger.WriteToUDPAddrPort(junk, a.peer.Addr))
				time.Sleep(probeEvery)
				if sent, received := traffic(n.takeLog(), stranger.addr); received > amplification*sent || a.OtherVersion() != nil {
					t.Errorf("kind %d: %d bytes earned %d, and the report %v", kind, sent, received, a.OtherVersion())
				}
			}
		})
	}
}

func TestABusyCallerOfAnotherNetworkLeavesTheNextProbeToAQuietOne(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		found := make(chan netip.AddrPort, 100)
		founder := n.start(1, Config{Greeting: []byte("new"), OnOtherNetwork: func(at netip.AddrPort) { found <- at }})
		busy, quiet := n.start(2, Config{Greeting: []byte("old")}), n.start(3, Config{Greeting: []byte("old")})
		for range 2 {
			for _, caller := range []netip.AddrPort{busy.peer.Addr, quiet.peer.Addr} {
				time.Sleep(time.Second)
				founder.noteUnreadCall(caller, helloBytes)
			}
			time.Sleep(probeEvery)
		}
		if len(found) != 2 || <-found != busy.peer.Addr || <-found != quiet.peer.Addr {
			t.Error("the two probes did not find both callers")
		}
	})
}
