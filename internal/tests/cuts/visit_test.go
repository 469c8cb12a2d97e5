package cuts_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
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

// A split side never seats a visitor, and never drops it either.
func TestVisitorsThatComeAndGoLeaveASplitMajoritySaving(t *testing.T) {
	InWorld(t, 7, 100, func(t *testing.T, w *World) {
		expectSplit := func(after string) {
			if level := w.Peers[0].Client().Overlay.Standing().Level; level != standing.Split {
				t.Fatalf("after %s, four of seven are %v", after, level)
			}
		}
		time.Sleep(time.Minute)
		for _, p := range w.Peers[4:] {
			w.Kill(p)
		}
		time.Sleep(30 * time.Second)
		expectSplit("the loss")
		for _, leave := range []func(*Peer){func(p *Peer) { shutDown(w, []*Peer{p}, false) }, w.Kill} {
			visitor := w.Add()
			time.Sleep(30 * time.Second)
			leave(visitor)
			time.Sleep(2 * time.Minute)
			expectSplit("a visit")
			w.Save(w.Peers[0], api.Draft{Text: "ferry"})
		}
		w.Kill(w.Peers[0])
		w.Start(w.Peers[0])
		time.Sleep(time.Minute)
		expectSplit("a restart")

		w.Start(w.Peers[4])
		w.Eventually("five of seven are whole", func() bool {
			return w.Peers[0].Client().Overlay.Standing().Level == standing.Whole
		})
	})
}

// addToThreeOfFive stops five members down to three, and starts a newcomer.
func addToThreeOfFive(w *World) (newcomer *Peer) {
	shutDown(w, w.Peers[3:5], false)
	time.Sleep(10 * time.Second)
	return w.Add()
}

// A further stop would look like a shutdown of all, but for the newcomer.
func TestAStopWaitsForANewcomerThatHasYetToJoin(t *testing.T) {
	InWorld(t, 5, 100, func(t *testing.T, w *World) {
		expectWhole := w.SaveAllOverTheRing()
		newcomer := addToThreeOfFive(w)
		for newcomer.Client().Overlay.Standing().WholeAt == 0 { // until its first census
			time.Sleep(time.Millisecond)
		}
		if newcomer.Client().Overlay.IsMember() {
			t.Fatal("the newcomer has joined already")
		}
		shutDown(w, w.Peers[2:3], false)
		time.Sleep(time.Minute)
		w.Save(newcomer, api.Draft{Text: "ferry"})
		expectWhole(newcomer)
	})
}

// Until a newcomer has found that it can be reached, nobody can tell it from a client.
func TestKnownBugAStopBeforeANewcomersFirstCensusCutsOffTheRest(t *testing.T) {
	knownbug.InOneOf(t, 60, func(t *testing.T) (bug error) {
		InWorld(t, 5, 100, func(_ *testing.T, w *World) {
			time.Sleep(30 * time.Second)
			addToThreeOfFive(w)
			shutDown(w, w.Peers[2:3], false)
			if time.Sleep(time.Minute); w.Peers[0].Client().Overlay.Standing().Level == standing.CutOff {
				bug = errors.New("three members run, and are cut off")
			}
		})
		return bug
	})
}
