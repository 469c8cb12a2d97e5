package load_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/network"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/ring"
)

// A machine with no processor time left is slow at whatever it computes, as this one is at each signature.
// Those are checked under a lock, so this runs in real time.
func TestKnownBugAStarvedMachineAnswersAfterTwoSeconds(t *testing.T) {
	Long(t)
	t.Parallel()
	var starved atomic.Bool
	w := NewWorld(t, ring.Quorum, 1000)
	for _, other := range Numbered("word", api.DefaultLimit) {
		w.Save(w.Peers[0], api.Draft{Text: "storm " + other})
	}
	w.Tune = func(cfg *node.Config) {
		cfg.ClientOnly, cfg.Verify = true, func(key, message, signature []byte) bool {
			if starved.Load() {
				time.Sleep(300 * time.Millisecond)
			}
			return network.Verify(key, message, signature)
		}
	}
	reader := w.Add()
	w.Eventually("the reader is ready", func() bool { return Must(reader.Status(w.Ctx)).Ready })
	starved.Store(true)
	defer starved.Store(false)
	knownbug.Sometimes(t, func() error {
		began := time.Now()
		Must(reader.Search(w.Ctx, api.Request{Query: "storm"}))
		if took := time.Since(began); took > 2*time.Second {
			return fmt.Errorf("the answer took %v", took)
		}
		return nil
	})
}

func TestKnownBugManyRenamesKeepReplicasOutboxesFull(t *testing.T) {
	Long(t)
	InWorld(t, 0, 1000, func(t *testing.T, w *World) {
		w.Tune = func(cfg *node.Config) { cfg.UploadBitsPerSecond = 800_000 }
		w.Grow(7)
		phone := w.Phone()
		var renaming sync.WaitGroup
		for _, name := range Numbered("user", 10) {
			Must(phone.CreateIdentity(w.Ctx, name, ""))
			renaming.Go(func() {
				for i := range 45 {
					draft := api.ProfileDraft{As: name, Username: fmt.Sprint(name, "name", i%3), DisplayName: fmt.Sprint(name, "shown", i%4, " Smith", i%2)}
					Must(phone.SetProfile(w.Ctx, draft))
					time.Sleep(3 * time.Second)
				}
			})
		}
		renaming.Wait()
		time.Sleep(time.Minute)
		knownbug.Sometimes(t, func() error {
			for _, p := range w.Peers {
				if left := Must(p.Status(w.Ctx)).Outbox; left > 0 {
					return fmt.Errorf("an outbox has %d writes a minute after the last rename", left)
				}
			}
			return nil
		})
	})
}
