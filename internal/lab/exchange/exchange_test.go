package exchange

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"
)

func TestASlowMachineIsAwaitedAndADeadOneIsNot(t *testing.T) {
	const patience = 200 * time.Millisecond
	hosts := make([]netip.AddrPort, 3)
	reserved := make([]net.Listener, len(hosts)) // held until needed, or the system may give a port twice
	for i := range hosts {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		hosts[i], reserved[i] = l.Addr().(*net.TCPAddr).AddrPort(), l
	}
	open := func(machine int) *Exchange {
		reserved[machine].Close()
		x, err := Open(Config{Run: "run", Hosts: hosts, Machine: machine, Patience: patience})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { x.Close() })
		return x
	}
	asker, slow := open(0), open(1)
	reserved[2].Close()
	time.AfterFunc(3*patience, func() { _ = slow.Offer("word", "late") })
	got := Gather[string](context.Background(), asker, "word")
	if got[0] != nil || got[1] == nil || *got[1] != "late" || got[2] != nil {
		t.Errorf("got %v, want only the slow machine's word", got)
	}
}
