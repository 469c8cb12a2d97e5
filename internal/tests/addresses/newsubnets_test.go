package addresses_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	. "github.com/murmur-search/murmur/internal/lab/world"
)

// A mover's old seat counts as silent for a while, so it must not leave that before the dead peer is dropped.
func TestADeathAndAMoveToANewSubnetLeaveNoFlag(t *testing.T) {
	for size := 4; size <= 6; size++ {
		t.Run(fmt.Sprint(size, " peers"), func(t *testing.T) {
			InEmptyWorld(t, nil, func(t *testing.T, w *World) {
				foundIn(w, "198.20", size)
				w.Kill(w.Peers[size-1])
				restartAt(w, w.Peers[1], "198.20.100.1:7707", 0, w.Peers[0])
				if err := w.Recovers(w.Peers[0]); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

// whileThreeOfFiveChangeSubnets runs a test at several moments of those moves.
func whileThreeOfFiveChangeSubnets(t *testing.T, test func(*testing.T, *World)) {
	for _, after := range []time.Duration{20 * time.Second, 40 * time.Second, time.Minute} {
		t.Run(fmt.Sprint("after ", after), func(t *testing.T) {
			afterThreeOfFiveChangeSubnets(t, after, test)
		})
	}
}

func afterThreeOfFiveChangeSubnets(t *testing.T, after time.Duration, test func(*testing.T, *World)) {
	var sockets roamers
	InEmptyWorld(t, sockets.add, func(t *testing.T, w *World) {
		foundIn(w, "198.20", 5)
		for i := 2; i < 5; i++ {
			addr := netip.MustParseAddrPort(fmt.Sprintf("198.20.%d.1:7707", 100+i))
			w.Peers[i].Host = Must(w.Net.AddAt(addr, HomeLink))
			_ = sockets[i].Current.Swap(w.Peers[i].Host.Listen()).Close() // it cannot fail
		}
		time.Sleep(after)
		test(t, w)
	})
}

func TestARestartWhileThreeOfFiveChangeSubnetsLeavesNoFlag(t *testing.T) {
	whileThreeOfFiveChangeSubnets(t, func(t *testing.T, w *World) {
		w.RestartAll(w.Tune)
		if err := w.Recovers(w.Peers[0]); err != nil {
			t.Error(err)
		}
	})
}

// Just after a mover has left its seat, a death leaves four of six seats, and some of those borrow.
func TestADeathWhileThreeOfFiveChangeSubnetsLeavesNoFlag(t *testing.T) {
	whileThreeOfFiveChangeSubnets(t, func(t *testing.T, w *World) {
		w.Kill(w.Peers[1])
		if err := w.Recovers(w.Peers[0]); err != nil {
			t.Error(err)
		}
		w.Start(w.Peers[1])
		if err := w.Recovers(w.Peers[0]); err != nil {
			t.Errorf("with all five running: %v", err)
		}
	})
}
