package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
)

// fetch returns the post with an id, from an answer that must be whole.
func (w *world) fetch(p *peer, id string) []api.Post {
	w.t.Helper()
	answer := must(p.Post(w.ctx, id))
	if answer.Partial {
		w.t.Fatalf("partial: %+v", answer)
	}
	return answer.Results
}

func TestAnyPeerFetchesAPostByItsID(t *testing.T) {
	inWorldWithWork(t, 10, func(t *testing.T, w *world, phone *peer) {
		for _, author := range []api.Peer{phone, app(phone)} {
			id := must(author.Publish(w.ctx, api.Draft{Text: "?!", Payload: []byte("parent")})).ID
			time.Sleep(time.Second)
			if found := w.fetch(w.peers[1], id); len(found) != 1 || found[0].ID != id || string(found[0].Payload) != "parent" {
				t.Fatalf("fetched %+v", found)
			}
			must(author.Delete(w.ctx, id, ""))
			if found := slices.Concat(w.fetch(w.peers[1], id), w.fetch(w.peers[2], id)); len(found) > 0 {
				t.Fatalf("fetched %+v after its delete", found)
			}
		}
		if found := w.fetch(phone, posting.FirstAt(1).String()); len(found) > 0 {
			t.Fatalf("fetched %+v, which nobody made", found)
		}
		if _, err := phone.Post(w.ctx, "nonsense"); !errors.Is(err, api.ErrInvalid) {
			t.Fatal(err)
		}
		phone.host.Unplug()
		if answer := must(phone.Post(w.ctx, posting.FirstAt(1).String())); !answer.Partial {
			t.Fatalf("a peer that is cut off is sure: %+v", answer)
		}
	})
}

// The first release stored no cards.
func TestPostsOfTheFirstReleaseCanBeFetched(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 6, 10)
		id := w.save(w.peers[0], api.Draft{Text: "old"}).ID
		time.Sleep(20 * time.Second)
		for _, p := range w.peers {
			w.kill(p)
		}
		tag := must(posting.ParseID(id)).Author()
		card := shard.KeyAt(shard.CardOf(tag).Shard.Home, posting.CardID(tag))
		for _, p := range w.peers {
			old := p.disk.Open()
			err := old.Update(func(w store.Writer) error {
				return errors.Join(w.Delete(store.Meta, []byte("cards")), w.Delete(store.Postings, card[:]))
			})
			if err = errors.Join(err, old.Close()); err != nil {
				t.Fatal(err)
			}
			w.start(p)
		}
		w.eventually("it is fetched", func() bool { return len(must(w.peers[3].Post(w.ctx, id)).Results) == 1 })
	})
}

func TestARemovedProfileIsFoundNowhere(t *testing.T) {
	inWorldWithWork(t, 10, func(t *testing.T, w *world, phone *peer) {
		for _, author := range []api.Peer{phone, app(phone)} {
			key := must(author.SetProfile(w.ctx, api.ProfileDraft{Username: "heron", DisplayName: "Grey Heron", Payload: []byte("avatar")})).Key
			shown := func(p *peer) []api.Profile {
				return slices.Concat(must(p.Profile(w.ctx, key)).Results, must(p.People(w.ctx, api.Request{Query: "her"})).Results)
			}
			if found := shown(w.peers[1]); len(found) != 2 || string(found[0].Payload) != "avatar" {
				t.Fatalf("found %+v", found)
			}
			if receipt := must(author.RemoveProfile(w.ctx, "")); receipt.State != api.Saved {
				t.Fatalf("%+v", receipt)
			}
			if found := slices.Concat(shown(w.peers[1]), shown(w.peers[2]), shown(phone)); len(found) > 0 {
				t.Fatalf("found %+v", found)
			}
			if _, err := author.ChangeProfile(w.ctx, api.ProfileChange{Bio: new("nameless")}); !errors.Is(err, api.ErrInvalid) {
				t.Fatalf("a change of no profile: %v", err)
			}
			must(author.SetProfile(w.ctx, api.ProfileDraft{Username: "egret"}))
			if found := shown(w.peers[1]); len(found) != 1 || found[0].Username != "egret" {
				t.Fatalf("found %+v", found)
			}
		}
	})
}

func (w *world) awaitNothingPending(p *peer) {
	w.t.Helper()
	w.eventually("nothing is pending", func() bool { return len(must(p.Pending(w.ctx))) == 0 })
}

func TestOneImportCanBeTakenBack(t *testing.T) {
	inWorldWithWork(t, 20, func(t *testing.T, w *world, phone *peer) {
		var kept []api.Receipt
		for i, name := range []string{"a", "a", "ab", "", "a"} {
			if receipt := w.save(phone, api.Draft{Text: "tide", Time: time.Unix(int64(1000+i), 0), Import: name}); name != "a" {
				kept = append(kept, receipt)
			}
		}
		listed := func() (names string) {
			for _, one := range must(phone.Imports(w.ctx)) {
				names += fmt.Sprint(one.Name, ":", one.Posts, " ")
			}
			return names
		}
		if names := listed(); names != "a:3 ab:1 " {
			t.Fatalf("imports: %s", names)
		}
		for request, want := range map[api.Purge]error{{}: api.ErrInvalid, {All: true, Import: "a"}: api.ErrInvalid, {Import: "b"}: api.ErrNotFound} {
			if _, err := phone.DeletePosts(w.ctx, request); !errors.Is(err, want) {
				t.Fatalf("%+v: %v", request, err)
			}
		}
		if receipt := must(phone.DeletePosts(w.ctx, api.Purge{Import: "a"})); receipt.State != api.Saved || receipt.Deleted != 3 {
			t.Fatalf("%+v", receipt)
		}
		if w.expect("tide", kept...); listed() != "ab:1 " {
			t.Fatalf("imports: %s", listed())
		}
	})
}

// The posts are another device's and fill two pages, their key is muted, and the order is given offline.
func TestDeletingAllPostsOutlastsARestart(t *testing.T) {
	inWorldWithWork(t, 1000, func(t *testing.T, w *world, phone *peer) {
		for i := range api.MaxLimit + 10 {
			must(w.peers[1].Publish(w.ctx, api.Draft{Text: fmt.Sprint("tide ", i%2)}))
		}
		others := w.save(w.peers[2], api.Draft{Text: "tide"})
		key := must(phone.CreateIdentity(w.ctx, api.DefaultIdentity, must(w.peers[1].Secret(w.ctx, "")))).Key
		if err := phone.SetMuted(w.ctx, key, true); err != nil {
			t.Fatal(err)
		}
		phone.host.Unplug()
		must(phone.Publish(w.ctx, api.Draft{Text: "tide, pending"}))
		if receipt := must(phone.DeletePosts(w.ctx, api.Purge{All: true})); receipt.State != api.Pending {
			t.Fatalf("%+v", receipt)
		}
		if err := phone.RemoveIdentity(w.ctx, api.DefaultIdentity); !errors.Is(err, api.ErrConflict) {
			t.Fatalf("removing the identity meanwhile: %v", err)
		}
		later := w.save(w.peers[1], api.Draft{Text: "tide, later"})
		w.kill(phone)
		w.start(phone)
		w.awaitNothingPending(phone)
		w.kill(phone) // it would not show the muted key's posts
		w.expect("tide", others, later)
		w.expect("from:"+key, later)
	})
}

func TestAPendingPurgeCanBeCancelled(t *testing.T) {
	inWorldWithWork(t, 10, func(t *testing.T, w *world, phone *peer) {
		post := w.save(phone, api.Draft{Text: "tide"})
		phone.host.Unplug()
		must(phone.DeletePosts(w.ctx, api.Purge{All: true}))
		pending := must(phone.Pending(w.ctx))
		if len(pending) != 1 || pending[0].Kind != api.PurgeWrite || pending[0].As != api.DefaultIdentity {
			t.Fatalf("pending: %+v", pending)
		}
		must(phone.Cancel(w.ctx, pending[0].ID))
		w.kill(phone)
		w.start(phone)
		time.Sleep(time.Minute)
		w.expect("tide", post)
	})
}

func TestAnAppDeletesAllItsPosts(t *testing.T) {
	inWorldWithWork(t, 10, func(t *testing.T, w *world, phone *peer) {
		others := w.save(phone, api.Draft{Text: "tide"})
		for range 3 {
			must(app(phone).Publish(w.ctx, api.Draft{Text: "tide"}))
		}
		if receipt := must(app(phone).DeletePosts(w.ctx, api.Purge{All: true})); receipt.State != api.Saved || receipt.Deleted != 3 {
			t.Fatalf("%+v", receipt)
		}
		w.expect("tide", others)
	})
}

func TestARemovedIdentityLeavesNothingOnItsDevice(t *testing.T) {
	inWorldWithWork(t, 10, func(t *testing.T, w *world, phone *peer) {
		post := w.save(phone, api.Draft{Text: "tide", Import: "old"})
		secret := must(phone.Secret(w.ctx, ""))
		must(phone.CreateIdentity(w.ctx, "twin", secret))
		for _, name := range []string{"twin", api.DefaultIdentity} {
			must(phone.Receipt(w.ctx, post.ID))
			if err := phone.RemoveIdentity(w.ctx, name); err != nil {
				t.Fatal(err)
			}
		}
		w.kill(phone)
		w.start(phone)
		_, noReceipt := phone.Receipt(w.ctx, post.ID)
		for _, err := range []error{noReceipt, phone.RemoveIdentity(w.ctx, api.DefaultIdentity)} {
			if !errors.Is(err, api.ErrNotFound) {
				t.Fatal(err)
			}
		}
		must(phone.CreateIdentity(w.ctx, "back", secret))
		if identities, imports := must(phone.Identities(w.ctx)), must(phone.Imports(w.ctx)); len(identities) != 1 || len(imports) > 0 {
			t.Fatalf("%+v and %+v", identities, imports)
		}
		if len(w.fetch(w.peers[1], post.ID)) != 1 {
			t.Fatal("its post is gone too")
		}
	})
}
