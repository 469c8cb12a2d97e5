package exchange

import (
	"context"
	"net"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/long"
)

// machines opens an exchange for each machine that is up. The dead ones follow them.
func machines(t *testing.T, up, dead int, patience time.Duration) (opened []*Exchange) {
	hosts := make([]netip.AddrPort, up+dead)
	reserved := make([]net.Listener, len(hosts)) // held until needed, or the system may give a port twice
	for i := range hosts {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		hosts[i], reserved[i] = l.Addr().(*net.TCPAddr).AddrPort(), l
	}
	for machine, l := range reserved {
		if l.Close(); machine >= up {
			continue
		}
		x, err := Open(Config{Run: "run", Hosts: hosts, Machine: machine, Patience: patience})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { x.Close() })
		opened = append(opened, x)
	}
	return opened
}

func TestASlowMachineIsAwaitedAndADeadOneIsNot(t *testing.T) {
	const patience = 200 * time.Millisecond
	up := machines(t, 2, 1, patience)
	asker, slow := up[0], up[1]
	time.AfterFunc(3*patience, func() { _ = slow.Offer("word", "late") })
	got := Gather[string](context.Background(), asker, "word")
	if got[0] != nil || got[1] == nil || *got[1] != "late" || got[2] != nil {
		t.Errorf("got %v, want only the slow machine's word", got)
	}
}

func TestTheLastOfferReachesAMachineThatAsksLate(t *testing.T) {
	up := machines(t, 3, 0, 10*time.Second)
	go func() {
		_ = up[0].OfferLast("word", "goodbye")
		up[0].Close()
	}()
	for _, late := range up[1:] {
		time.Sleep(100 * time.Millisecond)
		if Fetch[string](t.Context(), late, 0, "word") == nil {
			t.Errorf("machine %d found machine 0 gone", late.Machine)
		}
	}
}

func TestTheLastOfferOutwaitsADeadMachine(t *testing.T) {
	if err := machines(t, 1, 1, 50*time.Millisecond)[0].OfferLast("word", "goodbye"); err != nil {
		t.Error(err)
	}
}

func TestACouncilGoesOnWithoutTheSilentButNotWithoutItsChair(t *testing.T) {
	long.Test(t)
	sum := func(words []int) (sum int) {
		for _, word := range words {
			sum = 10*sum + word
		}
		return sum
	}
	// Machine 2 falls silent after the first decision, and machine 0 leaves after the second.
	decisions := [][]int{{123, 12}, {123, 12, 0}, {123}}
	var all sync.WaitGroup
	for _, x := range machines(t, 3, 0, time.Minute) {
		all.Go(func() {
			council, err := x.Convene(t.Context())
			if err != nil {
				t.Error(err)
				return
			}
			for round, want := range decisions[x.Machine] {
				got, err := Decide(council, x.Machine+1, time.Duration(round)*2*time.Second, sum)
				if got != want || (err != nil) != (want == 0) {
					t.Errorf("machine %d got %d, want %d: %v", x.Machine, got, want, err)
				}
			}
			if x.Machine == 0 {
				council.Close()
			}
		})
	}
	all.Wait()
}

func TestACouncilNamesWhoDidNotCome(t *testing.T) {
	_, err := machines(t, 1, 2, 50*time.Millisecond)[0].Convene(t.Context())
	if err == nil || !strings.Contains(err.Error(), "[1 2]") {
		t.Error(err)
	}
}
