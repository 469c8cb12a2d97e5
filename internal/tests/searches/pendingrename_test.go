package searches_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestAPendingRenameLeavesAPersonUnderOneName(t *testing.T) {
	InWorld(t, 8, 1000, func(t *testing.T, w *World) {
		var deaf atomic.Bool
		w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			write, ok := request.(wire.Request[wire.Write])
			isNewName := func(l shard.List) bool { return l.Shard == write.Body.Shard }
			if ok && deaf.Load() && slices.ContainsFunc(Must(shard.PeopleLists("egret")), isNewName) {
				return nil, transport.ErrBusy
			}
			return next()
		})
		phone, reader := w.Phone(), w.Phone()
		finds := func(name string) bool {
			return len(Must(reader.People(w.Ctx, api.Request{Query: name})).Results) == 1
		}
		Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"}))
		w.Drain(phone)
		deaf.Store(true)
		if Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "egret"})).State != api.Pending {
			t.Fatal("the rename is not pending")
		}
		w.Kill(phone)
		if time.Sleep(Due); !finds("heron") && !finds("egret") {
			t.Error("while the new name's replicas are busy, neither name is found")
		}
		deaf.Store(false)
		if time.Sleep(3 * Due); finds("heron") || !finds("egret") {
			t.Error("the replicas have not seen the rename through")
		}
	})
}

func TestAPeerThatHasSeenAPendingRenameFindsThePersonUnderTheNewName(t *testing.T) {
	InWorld(t, 8, 1000, func(t *testing.T, w *World) {
		w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			write, ok := request.(wire.Request[wire.Write])
			isNewName := func(l shard.List) bool { return l.Shard == write.Body.Shard }
			if ok && slices.ContainsFunc(Must(shard.PeopleLists("egret")), isNewName) {
				return nil, transport.ErrBusy
			}
			return next()
		})
		phone, byKey, byOtherName := w.Phone(), w.Phone(), w.Phone()
		Must(w.Peers[0].SetProfile(w.Ctx, api.ProfileDraft{Username: "stork", DisplayName: "Wader"}))
		key := Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron", DisplayName: "Wader"})).Key
		w.Save(phone, api.Draft{Text: "fish"})
		Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "egret", DisplayName: "Wader"}))
		time.Sleep(Due)
		Must(byKey.Profile(w.Ctx, key))
		Must(byOtherName.People(w.Ctx, api.Request{Query: "wader"}))
		for name, reader := range map[string]*Peer{"its own": phone, "by key": byKey, "by another name": byOtherName} {
			if len(Must(reader.People(w.Ctx, api.Request{Query: "heron"})).Results) > 0 {
				t.Fatalf("%s: the old name shows", name)
			}
			if len(Must(reader.People(w.Ctx, api.Request{Query: "egret"})).Results) != 1 {
				t.Errorf("%s: neither name finds the person", name)
			}
			if posts, err := reader.Search(w.Ctx, api.Request{Query: "from:@egret"}); len(posts.Results) != 1 {
				t.Errorf("%s: the new name finds no post: %v", name, err)
			}
		}
	})
}
