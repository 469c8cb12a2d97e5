package node_test

import (
	"context"
	"fmt"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/standing"
)

// shutDown stops peers as a signal does, together or each as soon as the last has gone. It returns how long that took.
func (w *world) shutDown(peers []*peer, together bool) time.Duration {
	began := time.Now()
	var stops sync.WaitGroup
	for _, p := range peers {
		p.up = false
		if stops.Go(func() { must(0, p.Shutdown(w.ctx)) }); !together {
			stops.Wait()
		}
	}
	stops.Wait()
	return time.Since(began)
}

// saveAllOverTheRing saves a post with many words, and returns a check that each finds it with no flag.
func (w *world) saveAllOverTheRing() (expectWhole func(reader *peer)) {
	words := numbered("word", 40)
	w.save(w.peers[0], api.Draft{Text: strings.Join(words, " ")})
	time.Sleep(30 * time.Second)
	return func(reader *peer) {
		w.t.Helper()
		for _, word := range words {
			if answer := must(reader.Search(w.ctx, api.Request{Query: word})); answer.Partial || len(answer.Results) != 1 {
				w.t.Fatalf("%s finds %d posts, partial %t", word, len(answer.Results), answer.Partial)
			}
		}
	}
}

func inTurnAndTogether(t *testing.T, size int, test func(t *testing.T, c *calendar, together bool)) {
	for seed := range uint64(4) {
		together := seed%2 == 1
		t.Run(fmt.Sprintf("seed %d, together %t", seed, together), func(t *testing.T) {
			overDays(t, size, seed, func(t *testing.T, c *calendar) { test(t, c, together) })
		})
	}
}

func TestStoppingAThirdFlagsNoAnswer(t *testing.T) {
	inTurnAndTogether(t, 12, func(_ *testing.T, c *calendar, together bool) {
		expectWhole := c.saveAllOverTheRing()
		c.shutDown(c.peers[8:], together)
		time.Sleep(time.Minute)
		expectWhole(c.peers[0])
		c.save(c.peers[0], api.Draft{Text: "afterwards"})
	})
}

func TestWritesGoOnAfterTwoThirdsAreStopped(t *testing.T) {
	inTurnAndTogether(t, 15, func(_ *testing.T, c *calendar, together bool) {
		time.Sleep(30 * time.Second)
		c.shutDown(c.peers[5:], together)
		post := must(c.peers[0].Publish(c.ctx, api.Draft{Text: "storm"}))
		c.eventually("the post is saved", func() bool { return must(c.peers[0].Receipt(c.ctx, post.ID)).State == api.Saved })
	})
}

func TestAReplicaWaitsForTwoFellowsThatStoppedToBeReplaced(t *testing.T) {
	inTurnAndTogether(t, 16, func(_ *testing.T, c *calendar, together bool) {
		expectWhole := c.saveAllOverTheRing()
		c.shutDown(c.rankedAt(numbered("word", 1)[0])[:3], together)
		time.Sleep(time.Minute)
		expectWhole(c.anyUp())
	})
}

// replaceQuickly goes by the peers' roles, and does not wait until none is `settling`.
func (w *world) replaceQuickly(pause time.Duration) {
	for _, old := range w.peers {
		seed := w.peers[len(w.peers)-1].host.Addr()
		w.tune = func(cfg *node.Config) { cfg.Join = []netip.AddrPort{seed} }
		w.grow(1)
		w.shutDown([]*peer{old}, false)
		time.Sleep(pause)
	}
}

func TestReplacingMachinesQuicklyFlagsNoAnswer(t *testing.T) {
	for size := 3; size <= 6; size++ {
		for _, pause := range []time.Duration{0, 14 * time.Second} {
			t.Run(fmt.Sprint(size, " peers, ", pause, " apart"), func(t *testing.T) {
				inWorld(t, size, 1000, func(_ *testing.T, w *world) {
					expectWhole := w.saveAllOverTheRing()
					w.replaceQuickly(pause)
					time.Sleep(time.Minute)
					expectWhole(w.anyUp())
				})
			})
		}
	}
}

func TestAStopThatCanBeBorneDoesNotWait(t *testing.T) {
	inTurnAndTogether(t, 12, func(t *testing.T, c *calendar, together bool) {
		time.Sleep(30 * time.Second)
		if took := c.shutDown(c.peers[:2], together); took > 3*time.Second {
			t.Errorf("two of twelve took %v to stop", took)
		}
	})
}

// Had the baseline followed the stops down to the last few, the first twelve to stop would be cut off without those.
func TestAWholeNetworkStopsAndMostOfItComesBack(t *testing.T) {
	inTurnAndTogether(t, 15, func(t *testing.T, c *calendar, together bool) {
		time.Sleep(30 * time.Second)
		if took := c.shutDown(c.peers, together); together && took > 5*time.Second || took > 2*standing.StopPatience {
			t.Errorf("the network took %v to stop", took)
		}
		back := c.peers[:12]
		c.openAll(back, absence{together: true})
		time.Sleep(time.Minute)
		for _, p := range back {
			if level := p.Client().Overlay.Standing().Level; level != standing.Whole {
				t.Fatalf("a peer is %v", level)
			}
		}
	})
}

func TestAShutdownEndsWithItsContext(t *testing.T) {
	inWorld(t, 12, 1000, func(t *testing.T, w *world) {
		time.Sleep(30 * time.Second)
		for _, p := range w.peers[9:] {
			w.kill(p)
		}
		const allowed = 4 * time.Second
		ctx, cancel := context.WithTimeout(w.ctx, allowed)
		defer cancel()
		began, fourth := time.Now(), w.peers[8]
		must(0, fourth.Shutdown(ctx))
		if fourth.up = false; time.Since(began).Round(time.Second) != allowed {
			t.Errorf("the fourth of twelve took %v to stop", time.Since(began))
		}
	})
}
