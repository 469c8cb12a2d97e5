package node_test

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/node"
)

// crash kills the last peers of a settled network together, and waits for three times as long as flags may last.
func (w *world) crash(n int) (left []*peer) {
	time.Sleep(time.Minute)
	left = w.peers[:len(w.peers)-n]
	for _, p := range w.peers[len(left):] {
		w.kill(p)
	}
	time.Sleep(3 * time.Minute)
	return left
}

func (w *world) flagsEveryAnswer(reader *peer) error {
	for _, word := range numbered("word", 20) {
		if !must(reader.Search(w.ctx, api.Request{Query: word})).Partial {
			return nil
		}
	}
	return errors.New("20 of 20 answers are flagged, three minutes after the loss")
}

func TestKnownBugLosingAThirdAtOnceFlagsEveryAnswer(t *testing.T) {
	inWorld(t, 12, 1000, func(t *testing.T, w *world) {
		left := w.crash(4)
		knownbug.Always(t, func() error { return w.flagsEveryAnswer(left[0]) })
	})
}

func TestKnownBugLosingTwoThirdsAtOnceStopsWrites(t *testing.T) {
	inWorld(t, 15, 1000, func(t *testing.T, w *world) {
		left := w.crash(10)
		post := must(left[0].Publish(w.ctx, api.Draft{Text: "storm"}))
		time.Sleep(2 * time.Minute)
		knownbug.Always(t, func() error {
			if must(left[0].Receipt(w.ctx, post.ID)).State == api.Pending {
				return errors.New("five peers cannot save a post, five minutes after the other ten crashed")
			}
			return nil
		})
	})
}

// These stops look like the first of the whole network's, so the baseline does not follow them all the way.
func TestKnownBugStoppingTwoThirdsFlagsEveryAnswer(t *testing.T) {
	inWorld(t, 15, 1000, func(t *testing.T, w *world) {
		time.Sleep(time.Minute)
		w.shutDown(w.peers[5:], false)
		time.Sleep(3 * time.Minute)
		knownbug.Always(t, func() error { return w.flagsEveryAnswer(w.peers[0]) })
	})
}

// The operator goes by the peers' roles, and ends each old peer at once, as Close, a kill or the second release does.
func TestKnownBugReplacingMachinesQuicklyFlagsEveryAnswer(t *testing.T) {
	inWorld(t, 5, 1000, func(t *testing.T, w *world) {
		time.Sleep(30 * time.Second)
		for _, old := range w.peers {
			seed := w.peers[len(w.peers)-1].host.Addr()
			w.tune = func(cfg *node.Config) { cfg.Join = []netip.AddrPort{seed} }
			w.grow(1)
			must(0, old.Close())
			old.up = false
		}
		time.Sleep(3 * time.Minute)
		knownbug.Sometimes(t, func() error { return w.flagsEveryAnswer(w.anyUp()) })
	})
}
