package gateway

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// narrowStore is full while it has eight entries of one kind. It has no room for extras.
type narrowStore struct {
	store.Store
	table  store.Table
	prefix string
}

type withoutExtras struct{ store.Writer }

func (withoutExtras) IfRoom(func(store.Writer) error) error { return nil }

func (s narrowStore) Update(change func(store.Writer) error) error {
	return s.Store.Update(func(w store.Writer) error {
		err := change(withoutExtras{w})
		if entries(w, s.table, s.prefix) > 8 {
			return store.ErrFull
		}
		return err
	})
}

func TestStrangersKeysAndEditsDoNotFillAGatewayForGood(t *testing.T) {
	for name, narrow := range map[string]narrowStore{
		"permits": {table: store.Meta, prefix: metakey.PermitPrefix},
		"edits":   {table: store.Meta, prefix: metakey.EditPrefix},
	} {
		t.Run(name, func(t *testing.T) {
			world.InWorld(t, 5, 100, func(t *testing.T, w *world.World) {
				w.Tune = func(cfg *node.Config) { narrow.Store = cfg.Store; cfg.Store, cfg.ClientOnly = narrow, true }
				gateway := newThrifty(w.Add().Node)
				time.Sleep(10 * time.Second)
				for i := range byte(30) {
					app, from := guest(w, gateway, i%20) // so that forgotten keys come back
					receipt, err := app.SetProfile(from, api.ProfileDraft{Username: fmt.Sprint("heron", i)})
					if receipt.State != api.Saved {
						t.Fatalf("profile %d is %q: %v", i, receipt.State, err)
					}
				}
				if seen := narrow.Count(store.Profiles); seen != 20 {
					t.Errorf("only %d profiles are kept, so the others could go back", seen)
				}
			})
		})
	}
}

func TestAGatewayThatMakesRoomLosesNoPendingWriteAndDoublesNoPost(t *testing.T) {
	world.InWorld(t, 5, 100, func(t *testing.T, w *world.World) {
		peer := w.Phone()
		gateway := newThrifty(peer.Node)
		gateway.room.ids.limit = 1
		early, fromEarly := guest(w, gateway, 1)
		late, fromLate := guest(w, gateway, 2)
		draft := api.Draft{Text: "ferry", RequestID: "one"}
		first := world.Must(early.Publish(fromEarly, draft))
		if _, err := late.Publish(fromLate, draft); !errors.Is(err, errNoRoomForID) {
			t.Errorf("a request id past their share: %v", err)
		}
		world.Offline(peer, true)
		world.Must(late.Publish(fromLate, api.Draft{Text: "ferry"}))
		if err := peer.MakeRoom(); err != nil {
			t.Fatal(err)
		}
		world.Offline(peer, false)
		time.Sleep(time.Minute)
		if again := world.Must(early.Publish(fromEarly, draft)); again.ID != first.ID || again.State != api.Saved {
			t.Errorf("the repeat got %+v", again)
		}
		if found := world.Must(peer.Search(w.Ctx, api.Request{Query: "ferry"})).Results; len(found) != 2 {
			t.Errorf("%d posts show", len(found))
		}
	})
}

func TestHeldPostsGiveUpTheirPlacesInAFullOutbox(t *testing.T) {
	long.Test(t)
	world.InWorld(t, 5, 2000, func(t *testing.T, w *world.World) {
		peer := w.Phone()
		gateway := newThrifty(peer.Node)
		app, writes := recordingApp(peer.Node)
		world.Must(app.Publish(w.Ctx, api.Draft{Text: "tide"}))
		world.Must(peer.Submit(w.Ctx, writes.signed[0]))
		world.Offline(peer, true)
		for i := range 1024 {
			world.Must(app.Publish(w.Ctx, api.Draft{Text: "tide"}))
			signed := writes.signed[1+i]
			go func() { _, _ = peer.Submit(w.Ctx, signed) }()
		}
		time.Sleep(time.Minute)
		elsewhere, from := guest(w, newThrifty(w.Phone().Node), 0)
		world.Must(elsewhere.DeletePosts(from, api.Purge{All: true}))
		world.Offline(peer, false)
		time.Sleep(3 * time.Minute)
		if pending := world.Must(peer.Pending(w.Ctx)); len(pending) != 1024 || pending[0].Held != api.ByPurge {
			t.Fatalf("%d writes are pending", len(pending))
		}
		other, fromOther := guest(w, gateway, 2)
		if receipt, err := other.Publish(fromOther, api.Draft{Text: "ferry"}); receipt.State != api.Saved {
			t.Errorf("another's post is %q: %v", receipt.State, err)
		}
	})
}

func TestHeldPostsDoNotLockTheirCallerOut(t *testing.T) {
	long.Test(t)
	world.InWorld(t, 5, 2000, func(t *testing.T, w *world.World) {
		peer := w.Phone()
		app, from := guest(w, newThrifty(peer.Node), 0)
		world.Must(app.Publish(from, api.Draft{Text: "tide"}))
		world.Offline(peer, true)
		for i := range 10 {
			words := strings.Join(world.Numbered(fmt.Sprint("tide", i), 50), " ")
			world.Must(app.Publish(from, api.Draft{Text: words}))
		}
		time.Sleep(time.Minute)
		elsewhere, fromElsewhere := guest(w, newThrifty(w.Phone().Node), 0)
		world.Must(elsewhere.DeletePosts(fromElsewhere, api.Purge{All: true}))
		world.Offline(peer, false)
		time.Sleep(3 * time.Minute)
		if pending := world.Must(peer.Pending(w.Ctx)); len(pending) != 10 || pending[0].Held != api.ByPurge {
			t.Fatalf("pending: %+v", pending)
		}
		if receipt, err := app.Publish(from, api.Draft{Text: "ferry"}); receipt.State != api.Saved {
			t.Errorf("a new post is %q: %v", receipt.State, err)
		}
	})
}
