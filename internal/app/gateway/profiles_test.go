package gateway

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

func TestTheProfilesThatAGatewayHasSeenDoNotFillItForGood(t *testing.T) {
	world.InWorld(t, 5, 100, func(t *testing.T, w *world.World) {
		elsewhere := newThrifty(w.Phone().Node)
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
		if peer.ForgetProfiles(peer.SurplusProfiles(maxProfileBytes)); shows(8) {
			t.Fatal("it has forgotten profiles that were within their limit")
		}
		ctx, stop := context.WithTimeout(w.Ctx, limitProfileEvery+time.Second)
		defer stop()
		if limitProfiles(ctx, peer.Node, 1); !shows(8) {
			t.Error("after making room it still withholds a new profile")
		}
	})
}
