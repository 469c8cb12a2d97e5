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
	if sent, lost := n.Datagrams(); sent != 6 || lost != 2 {
		t.Errorf("it lost %d of %d", lost, sent)
	}
}
