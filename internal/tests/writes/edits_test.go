package writes_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestAnOfflineEditChangesOnlyItsOwnFields(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		key := Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"})).Key
		laptop, tablet := w.LaptopOf(phone), w.LaptopOf(phone)
		editOffline := func(device *Peer, change api.ProfileChange, held ...api.Hold) []api.PendingWrite {
			Offline(device, true)
			Must(device.ChangeProfile(w.Ctx, change))
			w.Restart(device)
			Offline(device, false)
			return w.ExpectHeld(device, held...)
		}
		rename := api.ProfileChange{Username: new("egret"), DisplayName: new("White"), Payload: new([]byte("picture"))}
		Must(laptop.ChangeProfile(w.Ctx, rename))
		editOffline(phone, api.ProfileChange{Bio: new("wades")})
		w.ExpectProfile(key, "egret/White/wades/picture")
		if old := Must(w.Peers[1].People(w.Ctx, api.Request{Query: "heron"})).Results; len(old) > 0 {
			t.Fatalf("the old name finds %+v", old)
		}

		// The tablet has not seen the rename, so it asks before it replaces that.
		rewrite := api.ProfileChange{Username: new("stork"), DisplayName: new(""), Bio: new("nests")}
		Must(tablet.Confirm(w.Ctx, editOffline(tablet, rewrite, api.ByProfile)[0].ID))
		w.ExpectProfile(key, "stork//nests/picture")

		Must(laptop.RemoveProfile(w.Ctx, ""))
		editOffline(phone, api.ProfileChange{Bio: new("back")}, api.ByProfile)
		w.ExpectProfile(key, "")
	})
}

func TestANewDevicesOfflineEditIsNotHeldForAProfileThatItHasRead(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		laptop := w.Phone()
		key := Must(laptop.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron", Bio: "old", Payload: []byte("p")})).Key
		phone := w.LaptopOf(laptop)
		time.Sleep(Due)
		Must(phone.Profile(w.Ctx, key))
		Offline(phone, true)
		Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("new")}))
		Offline(phone, false)
		w.Drain(phone)
		w.ExpectProfile(key, "heron//new/p")
	})
}

func TestANewDevicesOfflineEditOfAnUnreadProfileIsHeldUntilConfirmed(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		laptop := w.Phone()
		key := Must(laptop.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron", Bio: "old"})).Key
		phone := w.LaptopOf(laptop)
		Offline(phone, true)
		Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "egret", Bio: "new"}))
		Offline(phone, false)
		held := w.ExpectHeld(phone, api.ByProfile)
		w.ExpectProfile(key, "heron//old/")
		Must(phone.Confirm(w.Ctx, held[0].ID))
		w.ExpectProfile(key, "egret//new/")
	})
}

func TestAnEditTakesNothingFromOneThatWasCancelled(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		key := Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"})).Key
		Offline(phone, true)
		for _, change := range []api.ProfileChange{{Username: new("regret")}, {DisplayName: new("Grey")}, {Bio: new("wades")}} {
			Must(phone.ChangeProfile(w.Ctx, change))
		}
		Must(phone.Cancel(w.Ctx, Must(phone.Pending(w.Ctx))[0].ID))
		Offline(phone, false)
		w.Drain(phone)
		w.ExpectProfile(key, "heron/Grey/wades/")
	})
}

func TestOfflineRenamesCostInProportionToTheirNumber(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"}))
		bytesFor := func(edits int) uint64 {
			Offline(phone, true)
			for i := range edits {
				Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{DisplayName: new(fmt.Sprintf("%cne %cwo", 'a'+i, 'z'-i))}))
			}
			before := Must(phone.Status(w.Ctx)).BytesSent.Publish
			Offline(phone, false)
			w.Drain(phone)
			return Must(phone.Status(w.Ctx)).BytesSent.Publish - before
		}
		if few, many := bytesFor(4), bytesFor(24); many > 9*few {
			t.Fatalf("4 renames took %d bytes, and 24 took %d", few, many)
		}
	})
}

func TestAnAppsEditsAtOnceAreBothKept(t *testing.T) {
	InWorldWithWork(t, 100, func(_ *testing.T, w *World, phone *Peer) {
		key := Must(App(phone).SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"})).Key
		var edits sync.WaitGroup
		for _, change := range []api.ProfileChange{{Bio: new("wades")}, {DisplayName: new("Grey")}, {Payload: new([]byte("picture"))}} {
			edits.Go(func() { Must(App(phone).ChangeProfile(w.Ctx, change)) })
		}
		edits.Wait()
		w.ExpectProfile(key, "heron/Grey/wades/picture")

		Offline(phone, true)
		Must(App(phone).ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("nests")}))
		Must(App(w.Peers[1]).ChangeProfile(w.Ctx, api.ProfileChange{Username: new("stork")}))
		Offline(phone, false)
		w.Drain(phone)
		w.ExpectProfile(key, "stork/Grey/nests/picture")
	})
}

// ownKey signs by hand, as an app in another language would.
type ownKey struct {
	ed25519.PrivateKey
	hex string
}

func newOwnKey() ownKey {
	secret := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{9}, ed25519.SeedSize))
	return ownKey{secret, posting.Signer{Secret: secret}.Key().String()}
}

func (k ownKey) sign(prepared api.Prepared) api.Prepared {
	for _, message := range prepared.Messages {
		prepared.Signatures = append(prepared.Signatures, ed25519.Sign(k.PrivateKey, message))
	}
	return prepared
}

func TestAnAppsEditIsSafeToRepeatAndHoldsWhatItBuildsOn(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		var admitsNothing atomic.Bool
		w.InterceptAll(func(code uint8, _ string, _ peerid.ID, _ any, next func() (any, error)) (any, error) {
			if code == wire.AdmitMethod.Code && admitsNothing.Load() {
				return nil, transport.ErrSilent
			}
			return next()
		})
		phone, key := w.Phone(), newOwnKey()
		edit := func(change api.ProfileChange) api.Prepared {
			return key.sign(Must(phone.Prepare(w.Ctx, api.Write{Key: key.hex, Profile: &change})))
		}
		Must(phone.Submit(w.Ctx, edit(api.ProfileChange{Username: new("heron")})))
		first, late := edit(api.ProfileChange{Bio: new("wades")}), edit(api.ProfileChange{Bio: new("late")})
		Must(phone.Submit(w.Ctx, first))
		Must(phone.Submit(w.Ctx, edit(api.ProfileChange{DisplayName: new("Grey")})))
		if _, err := phone.Submit(w.Ctx, late); !errors.Is(err, api.ErrConflict) {
			t.Fatalf("an edit that was overtaken: %v", err)
		}
		if outcome := Must(phone.Submit(w.Ctx, first)); outcome.State != api.Saved {
			t.Fatalf("a repeat is %s", outcome.State)
		}
		w.ExpectProfile(key.hex, "heron/Grey/wades/")

		admitsNothing.Store(true)
		Must(phone.Submit(w.Ctx, edit(api.ProfileChange{Username: new("regret")})))
		Must(phone.Submit(w.Ctx, edit(api.ProfileChange{Bio: new("nests")})))
		pending := Must(phone.Pending(w.Ctx))
		if _, err := phone.Cancel(w.Ctx, pending[0].ID); !errors.Is(err, api.ErrConflict) || pending[0].Cancellable {
			t.Fatalf("cancelling what a later edit has: %v", err)
		}
		Must(phone.Cancel(w.Ctx, pending[1].ID))
		Must(phone.Cancel(w.Ctx, pending[0].ID))
		admitsNothing.Store(false)
		w.ExpectProfile(key.hex, "heron/Grey/wades/")
	})
}

func TestSavingAnOldProfileAnewDoesNotDropAPendingRename(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		laptop, phone, key := w.Phone(), w.Phone(), newOwnKey()
		signer := posting.Signer{Network: laptop.Rules().ID(), Secret: key.PrivateKey}
		old := Must(signer.UsernameOnly().Profile(uint64(time.Now().UnixMilli()), "heron", "Grey", ""))
		prepared := Must(laptop.Prepare(w.Ctx, api.Write{Key: key.hex, Post: &api.Draft{Text: "only for the permit"}}))
		prepared.Messages[0] = old.Signed(signer.Network)
		Must(laptop.Submit(w.Ctx, key.sign(prepared)))
		for _, device := range []*Peer{laptop, phone} {
			Must(device.CreateIdentity(w.Ctx, api.DefaultIdentity, node.SecretOf(key.PrivateKey)))
		}
		Must(phone.Profile(w.Ctx, key.hex))
		Offline(phone, true)
		Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "egret"}))
		w.Restart(laptop)
		w.Eventually("its display name finds it", func() bool { return len(Must(w.Peers[1].People(w.Ctx, api.Request{Query: "grey"})).Results) == 1 })
		Offline(phone, false)
		w.Drain(phone)
		w.ExpectProfile(key.hex, "egret///")
	})
}

func TestAProfileIsNotSavedOnOneReplicasWordOfALaterOne(t *testing.T) {
	for username, want := range map[string]string{"": "", "stork": "stork///"} {
		t.Run(username, func(t *testing.T) {
			afterOneReplicasWord(t, username, func(w *World, phone *Peer, key string) {
				held := w.ExpectHeld(phone, api.ByProfile)[0]
				w.ExpectProfile(key, want) // the version that holds the edit is seen through
				Must(phone.Confirm(w.Ctx, held.ID))
				w.ExpectProfile(key, "egret///")
			})
		})
	}
}

// afterOneReplicasWord has a phone rename heron to egret, and be shown a later version with some username.
func afterOneReplicasWord(t *testing.T, username string, test func(w *World, phone *Peer, key string)) {
	InWorld(t, 5, 100, func(_ *testing.T, w *World) {
		key := newOwnKey()
		signer := posting.Signer{Network: w.Peers[0].Rules().ID(), Secret: key.PrivateKey}
		later := Must(signer.Profile(uint64(time.Now().Add(time.Hour).UnixMilli()), username, "", ""))
		// The replica that is first to answer shows a version that reached no other, and that it then loses.
		w.InterceptAll(func(_ uint8, at string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			admit, is := request.(wire.Request[wire.Admit])
			if is && at != w.Peers[0].Host.Addr().String() {
				time.Sleep(100 * time.Millisecond)
			}
			answer, err := next()
			if is && at == w.Peers[0].Host.Addr().String() && err == nil && bytes.Contains(admit.Body.Record, []byte("egret")) {
				reply, _ := answer.(wire.Reply[wire.Ruling])
				reply.Body = wire.Ruling{Verdict: wire.Superseded, Other: later.Raw}
				return reply, nil
			}
			return answer, err
		})
		phone := w.Phone()
		Must(phone.CreateIdentity(w.Ctx, api.DefaultIdentity, node.SecretOf(key.PrivateKey)))
		for _, name := range []string{"heron", "egret"} {
			w.Drain(phone)
			Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: name}))
		}
		test(w, phone, key.hex)
	})
}

func TestARemovalReachesTheShardsOfEarlierNames(t *testing.T) {
	InWorld(t, 0, 100, func(t *testing.T, w *World) {
		var stores []store.Store
		w.Tune = func(cfg *node.Config) { stores = append(stores, cfg.Store) }
		w.Grow(5)
		phone := w.Phone()
		for _, name := range []string{"heron", "egret", "stork"} {
			Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: name, Bio: "lives at the lake"}))
			time.Sleep(2 * Due)
		}
		w.Restart(phone)
		Must(phone.RemoveProfile(w.Ctx, ""))
		time.Sleep(2 * Due)
		for _, st := range stores {
			Must(0, st.View(func(tx store.Reader) error {
				tx.Ascend(store.Postings, nil, nil, func(key, value []byte) bool {
					if bytes.Contains(value, []byte("lives at the lake")) {
						t.Errorf("a replica has the bio at %x", key[:8])
					}
					return !t.Failed()
				})
				return nil
			}))
		}
	})
}
