package simnet

import (
	"fmt"
	"math"
	"net/netip"
	"testing"
	"time"
)

func TestAWaitInABundleComesOutOfTheLinksDelay(t *testing.T) {
	// The sender's clock wraps between the two.
	datagram := appendPacket(nil, label{receiver: 1, delay: 20_000, sent: math.MaxUint32 - 999}, []byte("first"))
	datagram = appendPacket(datagram, label{receiver: 2, delay: 6000, sent: 2500}, []byte("second"))
	datagram = stamp{left: 3000}.append(datagram)
	read := func(datagram []byte) (got string) {
		eachPacket(datagram, func(l label, payload []byte, delay time.Duration) {
			got += fmt.Sprintf("%d %s %v;", l.receiver, payload, delay)
		})
		return got
	}
	if got, want := read(datagram), "1 first 16ms;2 second 5.5ms;"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	if got := read(datagram[:labelBytes+stampBytes+1]); got != "" {
		t.Errorf("a datagram that was cut short gave %q", got)
	}
}

func TestAMachineCountsTheDatagramsThatItLacks(t *testing.T) {
	n := New(1)
	n.trunks = &trunks{net: n, flows: make([]flow, 2)}
	for _, s := range []stamp{{1, 8, 0}, {1, 7, 0}, {1, 11, 0}, {0, 1, 0}, {2, 99, 0}} {
		n.trunks.deliver(s.append(nil), netip.AddrPort{})
	}
	if got := n.Datagrams(); got != (Datagrams{Sent: 6, Lost: 2}) {
		t.Errorf("it counted %+v", got)
	}
}

func TestAMachineTellsACutFromLosses(t *testing.T) {
	const second = 1_000_000
	for name, c := range map[string]struct {
		next stamp
		want Datagrams
	}{
		"a cut":               {stamp{1, 500, 35 * second}, Datagrams{Sent: 2, Outages: 1}},
		"a burst of losses":   {stamp{1, 500, 14 * second}, Datagrams{Sent: 500, Lost: 498}},
		"an idle sender":      {stamp{1, 2, 35 * second}, Datagrams{Sent: 2}},
		"stamps out of order": {stamp{1, 3, 10*second - 1}, Datagrams{Sent: 3, Lost: 1}},
	} {
		n := New(1)
		n.trunks = &trunks{net: n, flows: make([]flow, 2)}
		n.trunks.deliver(stamp{1, 1, 10 * second}.append(nil), netip.AddrPort{})
		n.trunks.deliver(c.next.append(nil), netip.AddrPort{})
		if got := n.Datagrams(); got != c.want {
			t.Errorf("after %s it counted %+v, and not %+v", name, got, c.want)
		}
	}
}
