package disks_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/disk/store"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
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

func addRemovable(w *World) (*Peer, *removable) {
	s := &removable{}
	w.Tune = func(cfg *node.Config) { s.Store, cfg.Store = cfg.Store, s }
	p := w.Add()
	w.Tune = nil
	w.Settle()
	return p, s
}

func TestAPeerWhoseStoreHasGoneGivesUpItsPlace(t *testing.T) {
	InWorld(t, 7, 100, func(t *testing.T, w *World) {
		_, s := addRemovable(w)
		expectMembers := func(n int) {
			t.Helper()
			if members := Must(w.Peers[0].Status(w.Ctx)).Neighbours; members != n {
				t.Fatalf("the network has %d members, want %d", members, n)
			}
		}
		s.gone.Store(true)
		for range 10 {
			time.Sleep(Due)
			expectMembers(7)
		}
		s.gone.Store(false)
		time.Sleep(3 * Due)
		expectMembers(8)
	})
}

// A second device sends a post that the replicas have already, so they need not write to acknowledge it.
func TestAStoreThatHasGoneAcknowledgesNothingThatItHeld(t *testing.T) {
	InWorld(t, 4, 100, func(t *testing.T, w *World) {
		p, s := addRemovable(w)
		writer := w.AddOutsider()
		draft := api.Draft{Text: "twice", Time: time.Now().Add(-time.Hour)}
		w.Save(writer, draft)
		time.Sleep(Due)
		device := w.AddOutsider()
		Must(device.CreateIdentity(w.Ctx, "same", Must(writer.Secret(w.Ctx, api.DefaultIdentity))))
		w.CutOff(w.Peers[1:3], writer, device)
		s.gone.Store(true)
		draft.As = "same"
		for _, shard := range Must(device.Publish(w.Ctx, draft)).Shards {
			if slices.Contains(shard.Acked, p.ID) {
				t.Errorf("it has acknowledged the post for %q", shard.Term)
			}
		}
	})
}
