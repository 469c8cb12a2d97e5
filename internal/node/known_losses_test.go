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

// stopCleanly stops the last peers of a settled network together, and waits for three times as long as flags may last.
func (w *world) stopCleanly(n int) (left []*peer) {
	time.Sleep(time.Minute)
	left = w.peers[:len(w.peers)-n]
	for _, p := range w.peers[len(left):] {
		must(0, p.Close())
		p.up = false
	}
	time.Sleep(3 * time.Minute)
	return left
}

func TestKnownBugLosingAThirdAtOnceFlagsEveryAnswer(t *testing.T) {
	inWorld(t, 12, 1000, func(t *testing.T, w *world) {
		left := w.stopCleanly(4)
		knownbug.Always(t, func() error {
			for _, word := range numbered("word", 20) {
				if !must(left[0].Search(w.ctx, api.Request{Query: word})).Partial {
					return nil
				}
			}
			return errors.New("20 of 20 answers are flagged, three minutes after 4 of 12 peers were stopped")
		})
	})
}

func TestKnownBugLosingTwoThirdsAtOnceStopsWrites(t *testing.T) {
	inWorld(t, 15, 1000, func(t *testing.T, w *world) {
		left := w.stopCleanly(10)
		post := must(left[0].Publish(w.ctx, api.Draft{Text: "storm"}))
		time.Sleep(2 * time.Minute)
		knownbug.Always(t, func() error {
			if must(left[0].Receipt(w.ctx, post.ID)).State == api.Pending {
				return errors.New("five peers cannot save a post, five minutes after the other ten were stopped")
			}
			return nil
		})
	})
}

// The operator goes by the peers' roles, and does not wait until none is `settling`.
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
		knownbug.Sometimes(t, func() error {
			if must(w.anyUp().Search(w.ctx, api.Request{Query: "storm"})).Partial {
				return errors.New("an answer is flagged three minutes after the last old peer was stopped")
			}
			return nil
		})
	})
}
