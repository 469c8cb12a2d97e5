package simnet

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLatenessCountsALateReaderButNotABusyOrFrozenOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := NewTicking(1, 50*ms) // a tick stands in for a machine that wakes readers late
		defer n.Close()
		a, b := listen(t, n, Link{Delay: 5 * ms}), listen(t, n, Link{Delay: 5 * ms})
		read := func() { _, _, _ = b.ReadFromUDPAddrPort(make([]byte, MTU)) }

		send(a, b, 2, 100)
		read()
		time.Sleep(time.Second)
		read()
		first := n.Lateness()
		if want := (Lateness{Packets: 2, Very: 2, Sum: 80 * ms}); first != want {
			t.Errorf("got %+v, want %+v", first, want)
		}

		send(a, b, 1, 100)
		time.AfterFunc(ms, func() { b.Host().SetState(Frozen) })
		time.AfterFunc(time.Second, func() { b.Host().SetState(Awake) })
		read()
		if got := n.Lateness().Since(first); got != (Lateness{Packets: 1}) {
			t.Errorf("a frozen host's packet counts as %+v", got)
		}
	})
}
