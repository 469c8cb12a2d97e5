package node_test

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
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// expectProfile checks a profile, as username/display name/bio/payload, once every change is due.
func (w *world) expectProfile(key, want string) {
	w.t.Helper()
	time.Sleep(due)
	got := ""
	for _, p := range must(w.peers[0].Profile(w.ctx, key)).Results {
		got = fmt.Sprintf("%s/%s/%s/%s", p.Username, p.DisplayName, p.Bio, p.Payload)
	}
	if got != want {
		w.t.Fatalf("the profile is %q, want %q", got, want)
	}
}

func TestAnOfflineEditChangesOnlyItsOwnFields(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		phone := w.phone()
		key := must(phone.SetProfile(w.ctx, api.ProfileDraft{Username: "heron"})).Key
		laptop, tablet := w.laptopOf(phone), w.laptopOf(phone)
		editOffline := func(device *peer, change api.ProfileChange) {
			offline(device, true)
			must(device.ChangeProfile(w.ctx, change))
			w.restart(device)
			offline(device, false)
			w.drain(device)
		}
		must(laptop.SetProfile(w.ctx, api.ProfileDraft{Username: "egret", DisplayName: "White", Payload: []byte("picture")}))
		editOffline(phone, api.ProfileChange{Bio: new("wades")})
		w.expectProfile(key, "egret/White/wades/picture")
		if old := must(w.peers[1].People(w.ctx, api.Request{Query: "heron"})).Results; len(old) > 0 {
			t.Fatalf("the old name finds %+v", old)
		}

		// The tablet has never seen the profile.
		editOffline(tablet, api.ProfileChange{Username: new("stork"), DisplayName: new(""), Bio: new("nests")})
		w.expectProfile(key, "stork//nests/picture")

		must(laptop.RemoveProfile(w.ctx, ""))
		editOffline(phone, api.ProfileChange{Bio: new("back")})
		w.expectProfile(key, "")
	})
}

func TestAnEditTakesNothingFromOneThatWasCancelled(t *testing.T) {
	inWorld(t, 6, 100, func(_ *testing.T, w *world) {
		phone := w.phone()
		key := must(phone.SetProfile(w.ctx, api.ProfileDraft{Username: "heron"})).Key
		offline(phone, true)
		for _, change := range []api.ProfileChange{{Username: new("regret")}, {DisplayName: new("Grey")}, {Bio: new("wades")}} {
			must(phone.ChangeProfile(w.ctx, change))
		}
		must(phone.Cancel(w.ctx, must(phone.Pending(w.ctx))[0].ID))
		offline(phone, false)
		w.drain(phone)
		w.expectProfile(key, "heron/Grey/wades/")
	})
}

func TestOfflineRenamesCostInProportionToTheirNumber(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		phone := w.phone()
		must(phone.SetProfile(w.ctx, api.ProfileDraft{Username: "heron"}))
		bytesFor := func(edits int) uint64 {
			offline(phone, true)
			for i := range edits {
				must(phone.ChangeProfile(w.ctx, api.ProfileChange{DisplayName: new(fmt.Sprintf("%cne %cwo", 'a'+i, 'z'-i))}))
			}
			before := must(phone.Status(w.ctx)).BytesSent.Publish
			offline(phone, false)
			w.drain(phone)
			return must(phone.Status(w.ctx)).BytesSent.Publish - before
		}
		if few, many := bytesFor(4), bytesFor(24); many > 9*few {
			t.Fatalf("4 renames took %d bytes, and 24 took %d", few, many)
		}
	})
}

func TestAnAppsEditsAtOnceAreBothKept(t *testing.T) {
	inWorldWithWork(t, 100, func(t *testing.T, w *world, phone *peer) {
		key := must(app(phone).SetProfile(w.ctx, api.ProfileDraft{Username: "heron"})).Key
		var edits sync.WaitGroup
		for _, change := range []api.ProfileChange{{Bio: new("wades")}, {DisplayName: new("Grey")}, {Payload: new([]byte("picture"))}} {
			edits.Go(func() { must(app(phone).ChangeProfile(w.ctx, change)) })
		}
		edits.Wait()
		w.expectProfile(key, "heron/Grey/wades/picture")

		offline(phone, true)
		if _, err := app(phone).ChangeProfile(w.ctx, api.ProfileChange{Bio: new("stale")}); !errors.Is(err, api.ErrUnavailable) {
			t.Fatalf("an edit that cannot read the profile: %v", err)
		}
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
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		var admitsNothing atomic.Bool
		w.interceptAll(func(code uint8, _ string, _ peerid.ID, _ any, next func() (any, error)) (any, error) {
			if code == wire.AdmitMethod.Code && admitsNothing.Load() {
				return nil, transport.ErrSilent
			}
			return next()
		})
		phone, key := w.phone(), newOwnKey()
		edit := func(change api.ProfileChange) api.Prepared {
			return key.sign(must(phone.Prepare(w.ctx, api.Write{Key: key.hex, Profile: &change})))
		}
		must(phone.Submit(w.ctx, edit(api.ProfileChange{Username: new("heron")})))
		first, late := edit(api.ProfileChange{Bio: new("wades")}), edit(api.ProfileChange{Bio: new("late")})
		must(phone.Submit(w.ctx, first))
		must(phone.Submit(w.ctx, edit(api.ProfileChange{DisplayName: new("Grey")})))
		if _, err := phone.Submit(w.ctx, late); !errors.Is(err, api.ErrConflict) {
			t.Fatalf("an edit that was overtaken: %v", err)
		}
		if outcome := must(phone.Submit(w.ctx, first)); outcome.State != api.Saved {
			t.Fatalf("a repeat is %s", outcome.State)
		}
		w.expectProfile(key.hex, "heron/Grey/wades/")

		admitsNothing.Store(true)
		must(phone.Submit(w.ctx, edit(api.ProfileChange{Username: new("regret")})))
		must(phone.Submit(w.ctx, edit(api.ProfileChange{Bio: new("nests")})))
		pending := must(phone.Pending(w.ctx))
		if _, err := phone.Cancel(w.ctx, pending[0].ID); !errors.Is(err, api.ErrConflict) || pending[0].Cancellable {
			t.Fatalf("cancelling what a later edit has: %v", err)
		}
		must(phone.Cancel(w.ctx, pending[1].ID))
		must(phone.Cancel(w.ctx, pending[0].ID))
		admitsNothing.Store(false)
		w.expectProfile(key.hex, "heron/Grey/wades/")
	})
}

func TestSavingAnOldProfileAnewDoesNotDropAPendingRename(t *testing.T) {
	inWorld(t, 6, 100, func(_ *testing.T, w *world) {
		laptop, phone, key := w.phone(), w.phone(), newOwnKey()
		signer := posting.Signer{Network: laptop.Rules().ID(), Secret: key.PrivateKey}
		old := must(signer.UsernameOnly().Profile(uint64(time.Now().UnixMilli()), "heron", "Grey", ""))
		prepared := must(laptop.Prepare(w.ctx, api.Write{Key: key.hex, Post: &api.Draft{Text: "only for the permit"}}))
		prepared.Messages[0] = old.Signed(signer.Network)
		must(laptop.Submit(w.ctx, key.sign(prepared)))
		for _, device := range []*peer{laptop, phone} {
			must(device.CreateIdentity(w.ctx, api.DefaultIdentity, node.SecretOf(key.PrivateKey)))
		}
		offline(phone, true)
		must(phone.SetProfile(w.ctx, api.ProfileDraft{Username: "egret"}))
		w.restart(laptop)
		w.eventually("its display name finds it", func() bool { return len(must(w.peers[1].People(w.ctx, api.Request{Query: "grey"})).Results) == 1 })
		offline(phone, false)
		w.drain(phone)
		w.expectProfile(key.hex, "egret///")
	})
}

func TestAProfileIsNotSavedOnOneReplicasWordOfALaterOne(t *testing.T) {
	inWorld(t, 5, 100, func(_ *testing.T, w *world) {
		key := newOwnKey()
		signer := posting.Signer{Network: w.peers[0].Rules().ID(), Secret: key.PrivateKey}
		later := must(signer.Profile(uint64(time.Now().Add(time.Hour).UnixMilli()), "stork", "", ""))
		// The replica that is first to answer shows a version that reached no other, and that it then loses.
		w.interceptAll(func(_ uint8, at string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			admit, is := request.(wire.Request[wire.Admit])
			if is && at != w.peers[0].host.Addr().String() {
				time.Sleep(100 * time.Millisecond)
			}
			answer, err := next()
			if is && at == w.peers[0].host.Addr().String() && err == nil && bytes.Contains(admit.Body.Record, []byte("egret")) {
				reply, _ := answer.(wire.Reply[wire.Ruling])
				reply.Body = wire.Ruling{Verdict: wire.Superseded, Other: later.Raw}
				return reply, nil
			}
			return answer, err
		})
		phone := w.phone()
		must(phone.CreateIdentity(w.ctx, api.DefaultIdentity, node.SecretOf(key.PrivateKey)))
		for _, name := range []string{"heron", "egret"} {
			must(phone.SetProfile(w.ctx, api.ProfileDraft{Username: name}))
			w.drain(phone)
		}
		w.expectProfile(key.hex, "stork///")
	})
}

func TestARemovalReachesTheShardsOfEarlierNames(t *testing.T) {
	inWorld(t, 0, 100, func(t *testing.T, w *world) {
		var stores []store.Store
		w.tune = func(cfg *node.Config) { stores = append(stores, cfg.Store) }
		w.grow(5)
		phone := w.phone()
		for _, name := range []string{"heron", "egret", "stork"} {
			must(phone.SetProfile(w.ctx, api.ProfileDraft{Username: name, Bio: "lives at the lake"}))
			time.Sleep(2 * due)
		}
		w.restart(phone)
		must(phone.RemoveProfile(w.ctx, ""))
		time.Sleep(2 * due)
		for _, st := range stores {
			must(0, st.View(func(tx store.Reader) error {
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
