package node_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/network"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/ring"
)

// A machine with no processor time left is slow at whatever it computes, as this one is at each signature.
// Those are checked under a lock, so this runs in real time.
func TestKnownBugAStarvedMachineAnswersAfterTwoSeconds(t *testing.T) {
	t.Parallel()
	var starved atomic.Bool
	w := newWorld(t, ring.Quorum, 1000)
	for _, other := range numbered("word", api.DefaultLimit) {
		w.save(w.peers[0], api.Draft{Text: "storm " + other})
	}
	w.tune = func(cfg *node.Config) {
		cfg.ClientOnly, cfg.Verify = true, func(key, message, signature []byte) bool {
			if starved.Load() {
				time.Sleep(300 * time.Millisecond)
			}
			return network.Verify(key, message, signature)
		}
	}
	reader := w.add()
	w.eventually("the reader is ready", func() bool { return must(reader.Status(w.ctx)).Ready })
	starved.Store(true)
	defer starved.Store(false)
	knownbug.Sometimes(t, func() error {
		began := time.Now()
		must(reader.Search(w.ctx, api.Request{Query: "storm"}))
		if took := time.Since(began); took > 2*time.Second {
			return fmt.Errorf("the answer took %v", took)
		}
		return nil
	})
}
