package purges_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// fetch returns the post with an id, from an answer that must be whole.
func fetch(w *World, p *Peer, id string) []api.Post {
	w.T.Helper()
	answer := Must(p.Post(w.Ctx, id))
	if answer.Partial {
		w.T.Fatalf("partial: %+v", answer)
	}
	return answer.Results
}

func TestAnyPeerFetchesAPostByItsID(t *testing.T) {
	InWorldWithWork(t, 10, func(t *testing.T, w *World, phone *Peer) {
		for _, author := range []api.Peer{phone, App(phone)} {
			id := Must(author.Publish(w.Ctx, api.Draft{Text: "?!", Payload: []byte("parent")})).ID
			time.Sleep(time.Second)
			if found := fetch(w, w.Peers[1], id); len(found) != 1 || found[0].ID != id || string(found[0].Payload) != "parent" {
				t.Fatalf("fetched %+v", found)
			}
			Must(author.Delete(w.Ctx, id, ""))
			if found := slices.Concat(fetch(w, w.Peers[1], id), fetch(w, w.Peers[2], id)); len(found) > 0 {
				t.Fatalf("fetched %+v after its delete", found)
			}
		}
		if found := fetch(w, phone, posting.FirstAt(1).String()); len(found) > 0 {
			t.Fatalf("fetched %+v, which nobody made", found)
		}
		if _, err := phone.Post(w.Ctx, "nonsense"); !errors.Is(err, api.ErrInvalid) {
			t.Fatal(err)
		}
		phone.Host.Unplug()
		if answer := Must(phone.Post(w.Ctx, posting.FirstAt(1).String())); !answer.Partial {
			t.Fatalf("a peer that is cut off is sure: %+v", answer)
		}
	})
}

// The first release stored no cards.
func TestPostsOfTheFirstReleaseCanBeFetched(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, 6, 10)
		id := w.Save(w.Peers[0], api.Draft{Text: "old"}).ID
		time.Sleep(20 * time.Second)
		for _, p := range w.Peers {
			w.Kill(p)
		}
		tag := Must(posting.ParseID(id)).Author()
		card := shard.KeyAt(shard.CardOf(tag).Shard.Home, posting.CardID(tag))
		for _, p := range w.Peers {
			old := p.Disk.Open()
			err := old.Update(func(w store.Writer) error {
				return errors.Join(w.Delete(store.Meta, []byte("cards")), w.Delete(store.Postings, card[:]))
			})
			if err = errors.Join(err, old.Close()); err != nil {
				t.Fatal(err)
			}
			w.Start(p)
		}
		w.Eventually("it is fetched", func() bool { return len(Must(w.Peers[3].Post(w.Ctx, id)).Results) == 1 })
	})
}

func TestARemovedProfileIsFoundNowhere(t *testing.T) {
	InWorldWithWork(t, 10, func(t *testing.T, w *World, phone *Peer) {
		for _, author := range []api.Peer{phone, App(phone)} {
			key := Must(author.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron", DisplayName: "Grey Heron", Payload: []byte("avatar")})).Key
			shown := func(p *Peer) []api.Profile {
				return slices.Concat(Must(p.Profile(w.Ctx, key)).Results, Must(p.People(w.Ctx, api.Request{Query: "her"})).Results)
			}
			if found := shown(w.Peers[1]); len(found) != 2 || string(found[0].Payload) != "avatar" {
				t.Fatalf("found %+v", found)
			}
			if receipt := Must(author.RemoveProfile(w.Ctx, "")); receipt.State != api.Saved {
				t.Fatalf("%+v", receipt)
			}
			if found := slices.Concat(shown(w.Peers[1]), shown(w.Peers[2]), shown(phone)); len(found) > 0 {
				t.Fatalf("found %+v", found)
			}
			if _, err := author.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("nameless")}); !errors.Is(err, api.ErrInvalid) {
				t.Fatalf("a change of no profile: %v", err)
			}
			Must(author.SetProfile(w.Ctx, api.ProfileDraft{Username: "egret"}))
			if found := shown(w.Peers[1]); len(found) != 1 || found[0].Username != "egret" {
				t.Fatalf("found %+v", found)
			}
		}
	})
}

func TestOneImportCanBeTakenBack(t *testing.T) {
	InWorldWithWork(t, 20, func(t *testing.T, w *World, phone *Peer) {
		var kept []api.Receipt
		for i, name := range []string{"a", "a", "ab", "", "a"} {
			if receipt := w.Save(phone, api.Draft{Text: "tide", Time: time.Unix(int64(1000+i), 0), Import: name}); name != "a" {
				kept = append(kept, receipt)
			}
		}
		listed := func() (names string) {
			for _, one := range Must(phone.Imports(w.Ctx)) {
				names += fmt.Sprint(one.Name, ":", one.Posts, " ")
			}
			return names
		}
		if names := listed(); names != "a:3 ab:1 " {
			t.Fatalf("imports: %s", names)
		}
		for request, want := range map[api.Purge]error{{}: api.ErrInvalid, {All: true, Import: "a"}: api.ErrInvalid, {Import: "b"}: api.ErrNotFound} {
			if _, err := phone.DeletePosts(w.Ctx, request); !errors.Is(err, want) {
				t.Fatalf("%+v: %v", request, err)
			}
		}
		if receipt := Must(phone.DeletePosts(w.Ctx, api.Purge{Import: "a"})); receipt.State != api.Saved || receipt.Deleted != 3 {
			t.Fatalf("%+v", receipt)
		}
		if w.Expect("tide", kept...); listed() != "ab:1 " {
			t.Fatalf("imports: %s", listed())
		}
	})
}

// The posts are another device's and fill two pages, their key is muted, and the order is given offline.
func TestDeletingAllPostsOutlastsARestart(t *testing.T) {
	InWorldWithWork(t, 1000, func(t *testing.T, w *World, phone *Peer) {
		for i := range api.MaxLimit + 10 {
			Must(w.Peers[1].Publish(w.Ctx, api.Draft{Text: fmt.Sprint("tide ", i%2)}))
		}
		others := w.Save(w.Peers[2], api.Draft{Text: "tide"})
		key := Must(phone.CreateIdentity(w.Ctx, api.DefaultIdentity, Must(w.Peers[1].Secret(w.Ctx, "")))).Key
		if err := phone.SetMuted(w.Ctx, key, true); err != nil {
			t.Fatal(err)
		}
		phone.Host.Unplug()
		Must(phone.Publish(w.Ctx, api.Draft{Text: "tide, pending"}))
		if receipt := Must(phone.DeletePosts(w.Ctx, api.Purge{All: true})); receipt.State != api.Pending {
			t.Fatalf("%+v", receipt)
		}
		if err := phone.RemoveIdentity(w.Ctx, api.DefaultIdentity); !errors.Is(err, api.ErrConflict) {
			t.Fatalf("removing the identity meanwhile: %v", err)
		}
		later := w.Save(w.Peers[1], api.Draft{Text: "tide, later"})
		w.Kill(phone)
		w.Start(phone)
		keep(w, phone, later)
		w.Kill(phone) // it would not show the muted key's posts
		w.Expect("tide", others, later)
		w.Expect("from:"+key, later)
	})
}

func TestAPendingPurgeCanBeCancelled(t *testing.T) {
	InWorldWithWork(t, 10, func(t *testing.T, w *World, phone *Peer) {
		post := w.Save(phone, api.Draft{Text: "tide"})
		phone.Host.Unplug()
		Must(phone.DeletePosts(w.Ctx, api.Purge{All: true}))
		pending := Must(phone.Pending(w.Ctx))
		if len(pending) != 1 || pending[0].Kind != api.PurgeWrite || pending[0].As != api.DefaultIdentity {
			t.Fatalf("pending: %+v", pending)
		}
		Must(phone.Cancel(w.Ctx, pending[0].ID))
		w.Kill(phone)
		w.Start(phone)
		time.Sleep(time.Minute)
		w.Expect("tide", post)
	})
}

func TestAnAppDeletesAllItsPosts(t *testing.T) {
	InWorldWithWork(t, 10, func(t *testing.T, w *World, phone *Peer) {
		others := w.Save(phone, api.Draft{Text: "tide"})
		for range 3 {
			Must(App(phone).Publish(w.Ctx, api.Draft{Text: "tide"}))
		}
		if receipt := Must(App(phone).DeletePosts(w.Ctx, api.Purge{All: true})); receipt.State != api.Saved || receipt.Deleted != 3 {
			t.Fatalf("%+v", receipt)
		}
		w.Expect("tide", others)
	})
}

func TestARemovedIdentityLeavesNothingOnItsDevice(t *testing.T) {
	InWorldWithWork(t, 10, func(t *testing.T, w *World, phone *Peer) {
		post := w.Save(phone, api.Draft{Text: "tide", Import: "old"})
		secret := Must(phone.Secret(w.Ctx, ""))
		Must(phone.CreateIdentity(w.Ctx, "twin", secret))
		for _, name := range []string{"twin", api.DefaultIdentity} {
			Must(phone.Receipt(w.Ctx, post.ID))
			if err := phone.RemoveIdentity(w.Ctx, name); err != nil {
				t.Fatal(err)
			}
		}
		w.Kill(phone)
		w.Start(phone)
		_, noReceipt := phone.Receipt(w.Ctx, post.ID)
		for _, err := range []error{noReceipt, phone.RemoveIdentity(w.Ctx, api.DefaultIdentity)} {
			if !errors.Is(err, api.ErrNotFound) {
				t.Fatal(err)
			}
		}
		Must(phone.CreateIdentity(w.Ctx, "back", secret))
		if identities, imports := Must(phone.Identities(w.Ctx)), Must(phone.Imports(w.Ctx)); len(identities) != 1 || len(imports) > 0 {
			t.Fatalf("%+v and %+v", identities, imports)
		}
		if len(fetch(w, w.Peers[1], post.ID)) != 1 {
			t.Fatal("its post is gone too")
		}
	})
}
