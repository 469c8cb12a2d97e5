package load_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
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
				time.Sleep(2500 * time.Millisecond) // one that has begun must end
			}
			return network.Verify(key, message, signature)
		}
	}
	reader := w.Add()
	w.Eventually("the reader is ready", func() bool { return Must(reader.Status(w.Ctx)).Ready })
	starved.Store(true)
	defer starved.Store(false)
	knownbug.Always(t, func() error {
		began := time.Now()
		Must(reader.Search(w.Ctx, api.Request{Query: "storm"}))
		if took := time.Since(began); took > 20*time.Second {
			t.Fatalf("the answer took %v, so the search has gone on checking", took)
		} else if took > 2*time.Second {
			return fmt.Errorf("the answer took %v", took)
		}
		return nil
	})
}

func TestKnownBugManyRenamesKeepReplicasOutboxesFull(t *testing.T) {
	Long(t)
	knownbug.InOneOf(t, 3, func(t *testing.T) (bug error) {
		InWorld(t, 0, 1000, func(_ *testing.T, w *World) {
			w.Tune = func(cfg *node.Config) { cfg.UploadBitsPerSecond = 800_000 }
			w.Grow(7)
			phone := w.Phone()
			var renaming sync.WaitGroup
			for _, name := range Numbered("user", 10) {
				Must(phone.CreateIdentity(w.Ctx, name, ""))
				renaming.Go(func() {
					for i := range 45 {
						draft := api.ProfileDraft{As: name, Username: fmt.Sprint(name, "name", i%3)}
						draft.DisplayName = fmt.Sprint(name, "shown", i%4, " Smith", i%2)
						Must(phone.SetProfile(w.Ctx, draft))
						time.Sleep(3 * time.Second)
					}
				})
			}
			renaming.Wait()
			time.Sleep(time.Minute)
			hasWrites := func(p *Peer) bool { return Must(p.Status(w.Ctx)).Outbox > 0 }
			if slices.ContainsFunc(w.Peers, hasWrites) {
				bug = errors.New("an outbox has writes a minute after the last rename")
			}
			w.Eventually("the outboxes are empty", func() bool { return !slices.ContainsFunc(w.Peers, hasWrites) })
		})
		return bug
	})
}
