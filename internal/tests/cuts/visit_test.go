package cuts_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// visitThreeOfFive has a newcomer stay for some time, and returns an error if the rest are then left with no standing.
func visitThreeOfFive(w *World, stay time.Duration, leave func(*Peer)) error {
	level := func() standing.Level { return w.Peers[0].Client().Overlay.Standing().Level }
	time.Sleep(time.Minute)
	w.Kill(w.Peers[3])
	w.Kill(w.Peers[4])
	if time.Sleep(30 * time.Second); level() != standing.Whole {
		w.T.Fatal("three of five are not whole")
	}
	visitor := w.Add()
	time.Sleep(stay)
	leave(visitor)
	if time.Sleep(2 * time.Minute); level() != standing.Whole {
		return fmt.Errorf("two minutes after a newcomer has left, the rest are %v", level())
	}
	return nil
}

func TestAVisitorThatStopsLeavesThreeOfFiveWhole(t *testing.T) {
	for _, seconds := range []time.Duration{0, 1, 2, 3, 4, 6, 10, 14, 18, 22} {
		t.Run(fmt.Sprint(seconds*time.Second), func(t *testing.T) {
			InWorld(t, 5, 100, func(t *testing.T, w *World) {
				stop := func(p *Peer) { shutDown(w, []*Peer{p}, false) }
				if err := visitThreeOfFive(w, seconds*time.Second, stop); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

// The three are half of six, and the visitor may be with the other two.
func TestKnownBugAVisitorThatCrashesCutsOffThreeOfFive(t *testing.T) {
	InWorld(t, 5, 100, func(t *testing.T, w *World) {
		knownbug.Always(t, func() error { return visitThreeOfFive(w, 10*time.Second, w.Kill) })
	})
}

// A split side never seats the visitor, and never drops it either.
func TestKnownBugAVisitorThatStopsCutsOffASplitMajority(t *testing.T) {
	InWorld(t, 7, 100, func(t *testing.T, w *World) {
		level := func() standing.Level { return w.Peers[0].Client().Overlay.Standing().Level }
		time.Sleep(time.Minute)
		for _, p := range w.Peers[4:] {
			w.Kill(p)
		}
		if time.Sleep(30 * time.Second); level() != standing.Split {
			t.Fatalf("four of seven are %v", level())
		}
		visitor := w.Add()
		time.Sleep(30 * time.Second)
		shutDown(w, []*Peer{visitor}, false)
		knownbug.Always(t, func() error {
			if time.Sleep(2 * time.Minute); level() == standing.CutOff {
				return errors.New("two minutes after a newcomer's clean stop, the four are cut off")
			}
			return nil
		})
	})
}
