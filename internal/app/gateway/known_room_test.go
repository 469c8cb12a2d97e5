package gateway

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// To forget one would let a stale replica show its older version.
func TestKnownBugTheProfilesThatAGatewayHasSeenFillItForGood(t *testing.T) {
	world.InWorld(t, 5, 100, func(t *testing.T, w *world.World) {
		elsewhere := newThrifty(w.Phone().Node, newCallers(nil))
		w.Tune = func(cfg *node.Config) {
			cfg.Store, cfg.ClientOnly = narrowStore{Store: cfg.Store, table: store.Profiles}, true
		}
		peer := w.Add()
		for i := range byte(9) {
			app, from := guest(w, elsewhere, i)
			world.Must(app.SetProfile(from, api.ProfileDraft{Username: fmt.Sprint("heron", i)}))
		}
		time.Sleep(world.Due)
		shows := func(i int) bool {
			return len(world.Must(peer.People(w.Ctx, api.Request{Query: fmt.Sprint("heron", i)})).Results) == 1
		}
		for i := range 8 {
			if !shows(i) {
				t.Fatalf("profile %d is withheld, though there is room", i)
			}
		}
		world.Must(0, peer.MakeRoom())
		knownbug.Always(t, func() error {
			if !shows(8) {
				return errors.New("after making room it still withholds a new profile")
			}
			return nil
		})
	})
}
