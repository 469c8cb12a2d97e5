package node_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/store"
)

// removable is a store whose file can be taken away, after which it can still be read.
type removable struct {
	store.Store
	gone atomic.Bool
}

func (s *removable) Check() error {
	if s.gone.Load() {
		return store.ErrDamaged
	}
	return s.Store.Check()
}

func (s *removable) Update(f func(store.Writer) error) error {
	if err := s.Check(); err != nil {
		return err
	}
	return s.Store.Update(f)
}

func (w *world) addRemovable() (*peer, *removable) {
	s := &removable{}
	w.tune = func(cfg *node.Config) { s.Store, cfg.Store = cfg.Store, s }
	p := w.add()
	w.tune = nil
	w.settle()
	return p, s
}

func TestAPeerWhoseStoreHasGoneGivesUpItsPlace(t *testing.T) {
	inWorld(t, 7, 100, func(t *testing.T, w *world) {
		_, s := w.addRemovable()
		expectMembers := func(n int) {
			t.Helper()
			if members := must(w.peers[0].Status(w.ctx)).Neighbours; members != n {
				t.Fatalf("the network has %d members, want %d", members, n)
			}
		}
		s.gone.Store(true)
		for range 10 {
			time.Sleep(due)
			expectMembers(7)
		}
		s.gone.Store(false)
		time.Sleep(3 * due)
		expectMembers(8)
	})
}

// A second device sends a post that the replicas have already, so they need not write to acknowledge it.
func TestAStoreThatHasGoneAcknowledgesNothingThatItHeld(t *testing.T) {
	inWorld(t, 4, 100, func(t *testing.T, w *world) {
		p, s := w.addRemovable()
		writer := w.addOutsider()
		draft := api.Draft{Text: "twice", Time: time.Now().Add(-time.Hour)}
		w.save(writer, draft)
		time.Sleep(due)
		device := w.addOutsider()
		must(device.CreateIdentity(w.ctx, "same", must(writer.Secret(w.ctx, api.DefaultIdentity))))
		w.cutOff(w.peers[1:3], writer, device)
		s.gone.Store(true)
		draft.As = "same"
		for _, shard := range must(device.Publish(w.ctx, draft)).Shards {
			if slices.Contains(shard.Acked, p.id) {
				t.Errorf("it has acknowledged the post for %q", shard.Term)
			}
		}
	})
}
