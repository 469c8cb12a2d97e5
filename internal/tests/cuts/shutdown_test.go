package cuts_test

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/dht/standing"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// shutDown stops peers as a signal does, together or each as soon as the last has gone. It returns how long that took.
// A stop may fail only with one of the allowed errors.
func shutDown(w *World, peers []*Peer, together bool, allowed ...error) time.Duration {
	began := time.Now()
	var stops sync.WaitGroup
	for _, p := range peers {
		p.Up = false
		stops.Go(func() {
			if err := p.Shutdown(w.Ctx); !slices.ContainsFunc(allowed, func(e error) bool { return errors.Is(err, e) }) {
				Must(0, err)
			}
		})
		if !together {
			stops.Wait()
		}
	}
	stops.Wait()
	return time.Since(began)
}

func inTurnAndTogether(t *testing.T, size int, test func(t *testing.T, c *Calendar, together bool)) {
	for seed := range uint64(4) {
		together := seed%2 == 1
		t.Run(fmt.Sprintf("seed %d, together %t", seed, together), func(t *testing.T) {
			OverDays(t, size, seed, func(t *testing.T, c *Calendar) { test(t, c, together) })
		})
	}
}

func TestStoppingAThirdFlagsNoAnswer(t *testing.T) {
	inTurnAndTogether(t, 12, func(_ *testing.T, c *Calendar, together bool) {
		expectWhole := c.SaveAllOverTheRing()
		shutDown(c.World, c.Peers[8:], together)
		time.Sleep(time.Minute)
		expectWhole(c.Peers[0])
		c.Save(c.Peers[0], api.Draft{Text: "afterwards"})
	})
}

func TestWritesGoOnAfterTwoThirdsAreStopped(t *testing.T) {
	inTurnAndTogether(t, 15, func(_ *testing.T, c *Calendar, together bool) {
		time.Sleep(30 * time.Second)
		shutDown(c.World, c.Peers[5:], together)
		post := Must(c.Peers[0].Publish(c.Ctx, api.Draft{Text: "storm"}))
		c.Eventually("the post is saved", func() bool { return Must(c.Peers[0].Receipt(c.Ctx, post.ID)).State == api.Saved })
	})
}

func TestAReplicaWaitsForTwoFellowsThatStoppedToBeReplaced(t *testing.T) {
	inTurnAndTogether(t, 16, func(_ *testing.T, c *Calendar, together bool) {
		expectWhole := c.SaveAllOverTheRing()
		shutDown(c.World, c.RankedAt(Numbered("word", 1)[0])[:3], together)
		time.Sleep(time.Minute)
		expectWhole(c.AnyUp())
	})
}

// replaceQuickly goes by the peers' roles, and does not wait until none is `settling`.
func replaceQuickly(w *World, pause time.Duration) {
	for _, old := range w.Peers {
		seed := w.Peers[len(w.Peers)-1].Host.Addr()
		w.Tune = func(cfg *node.Config) { cfg.Join = []netip.AddrPort{seed} }
		w.Grow(1)
		if shutDown(w, []*Peer{old}, false) >= standing.StopPatience {
			w.T.Error("a peer was never spared")
		}
		time.Sleep(pause)
	}
}

func TestReplacingMachinesQuicklyFlagsNoAnswer(t *testing.T) {
	for _, size := range []int{3, 4, 5, 8} {
		for _, pause := range []time.Duration{0, 14 * time.Second} {
			t.Run(fmt.Sprint(size, " peers, ", pause, " apart"), func(t *testing.T) {
				InWorld(t, size, 1000, func(_ *testing.T, w *World) {
					expectWhole := w.SaveAllOverTheRing()
					replaceQuickly(w, pause)
					time.Sleep(time.Minute)
					expectWhole(w.AnyUp())
				})
			})
		}
	}
}

func TestAStopThatCanBeBorneDoesNotWait(t *testing.T) {
	inTurnAndTogether(t, 12, func(t *testing.T, c *Calendar, together bool) {
		time.Sleep(30 * time.Second)
		if took := shutDown(c.World, c.Peers[:2], together); took > 3*time.Second {
			t.Errorf("two of twelve took %v to stop", took)
		}
	})
}

// Had the baseline followed the stops down to the last few, the first twelve to stop would be cut off without those.
func TestAWholeNetworkStopsAndMostOfItComesBack(t *testing.T) {
	Long(t)
	inTurnAndTogether(t, 15, func(t *testing.T, c *Calendar, together bool) {
		time.Sleep(30 * time.Second)
		if took := shutDown(c.World, c.Peers, together); together && took > 5*time.Second || took > 2*standing.StopPatience {
			t.Errorf("the network took %v to stop", took)
		}
		back := c.Peers[:12]
		openAll(c, back, absence{together: true})
		time.Sleep(time.Minute)
		for _, p := range back {
			if level := p.Client().Overlay.Standing().Level; level != standing.Whole {
				t.Fatalf("a peer is %v", level)
			}
		}
	})
}

func TestAShutdownEndsWithItsContext(t *testing.T) {
	InWorld(t, 12, 1000, func(t *testing.T, w *World) {
		time.Sleep(30 * time.Second)
		for _, p := range w.Peers[8:] {
			w.Kill(p)
		}
		const allowed = 4 * time.Second
		ctx, cancel := context.WithTimeout(w.Ctx, allowed)
		defer cancel()
		began, fifth := time.Now(), w.Peers[7]
		Must(0, fifth.Shutdown(ctx))
		if fifth.Up = false; time.Since(began).Round(time.Second) != allowed {
			t.Errorf("the fifth of twelve took %v to stop", time.Since(began))
		}
	})
}
