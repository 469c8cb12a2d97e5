package writes_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestAChangeBetweenTwoWrongClocksUndoesNoLaterOne(t *testing.T) {
	withProfile(t, func(w *World, phone, laptop *Peer, key string) {
		w.RestartOffline(phone, 30*time.Second)
		Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("older")}))
		time.Sleep(Due)
		Must(laptop.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("newer")}))
		time.Sleep(time.Minute)
		w.RestartOffline(phone, time.Hour)
		Offline(phone, false)
		w.ExpectHeld(phone, api.ByProfile)
		w.ExpectProfile(key, "heron//newer/")
	})
}

func TestAPendingEditThatMeetsARemovalIsHeld(t *testing.T) {
	withProfile(t, func(w *World, phone, laptop *Peer, key string) {
		Offline(phone, true)
		Must(laptop.RemoveProfile(w.Ctx, ""))
		time.Sleep(Due)
		Offline(laptop, true)
		Must(laptop.SetProfile(w.Ctx, api.ProfileDraft{Username: "egret"}))
		time.Sleep(Due)
		Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("wades")}))
		Offline(phone, false)
		held := w.ExpectHeld(phone, api.ByProfile)[0]
		w.ExpectListed(phone, "profile heron/wades")
		if _, err := phone.Confirm(w.Ctx, held.ID); !errors.Is(err, api.ErrConflict) {
			w.T.Fatalf("confirming it with no profile: %v", err)
		}
		Offline(laptop, false)
		w.Drain(laptop)
		w.ExpectHeld(phone, api.ByProfile)
		Must(phone.Profile(w.Ctx, key))
		Must(phone.Confirm(w.Ctx, held.ID))
		w.ExpectProfile(key, "egret//wades/")
	})
}

func TestAConfirmedChangeThatMeetsAnUnseenRemovalIsNotCalledSaved(t *testing.T) {
	withProfile(t, func(w *World, phone, laptop *Peer, key string) {
		Offline(phone, true)
		Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "egret"}))
		Must(laptop.SetProfile(w.Ctx, api.ProfileDraft{Username: "stork"}))
		Offline(phone, false)
		held := w.ExpectHeld(phone, api.ByProfile)[0]
		Must(laptop.RemoveProfile(w.Ctx, ""))
		for _, want := range []api.State{api.Pending, api.Saved} {
			w.ExpectProfile(key, "")
			if state := Must(phone.Confirm(w.Ctx, held.ID)); state != want {
				w.T.Fatalf("it is %s, want %s", state, want)
			}
		}
		w.ExpectProfile(key, "egret///")
	})
}

// crossAppsChanges has an app make changes of the profile wren, each through another peer.
// No replica takes any of them until all have been called pending.
func crossAppsChanges(t *testing.T, changes []api.ProfileChange, test func(w *World, devices []*Peer, key string)) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		var refuses atomic.Bool
		w.InterceptAll(func(code uint8, _ string, _ peerid.ID, _ any, next func() (any, error)) (any, error) {
			if code == wire.WriteMethod.Code && refuses.Load() {
				return nil, transport.ErrBusy
			}
			return next()
		})
		key := Must(App(w.Peers[0]).SetProfile(w.Ctx, longProfile("wren", "w"))).Key
		var devices []*Peer
		for range changes {
			devices = append(devices, w.Phone())
		}
		time.Sleep(Due)
		refuses.Store(true)
		var all sync.WaitGroup
		for i, change := range changes {
			all.Go(func() {
				time.Sleep(time.Duration(i) * 2 * time.Millisecond)
				if receipt, err := App(devices[i]).ChangeProfile(w.Ctx, change); receipt.State != api.Pending {
					t.Errorf("change %d is %q: %v", i, receipt.State, err)
				}
			})
		}
		all.Wait()
		refuses.Store(false)
		test(w, devices, key)
	})
}

// longProfile fills every field but the username with as many bytes as it can hold.
func longProfile(username, first string) api.ProfileDraft {
	long := func(chars int) string { return first + strings.Repeat("🐦", chars-1) }
	return api.ProfileDraft{
		Username: username, DisplayName: long(posting.MaxDisplayNameChars), Bio: long(posting.MaxBioChars),
		Payload: bytes.Repeat([]byte(first), posting.MaxPayload),
	}
}

// Four versions of the greatest size make the largest merged profile.
func TestAnAppsPendingEditsAllLastAndCanBeChecked(t *testing.T) {
	want := longProfile("egret", "g")
	changes := []api.ProfileChange{
		{Bio: &want.Bio}, {Username: &want.Username}, {DisplayName: &want.DisplayName}, {Payload: &want.Payload},
	}
	crossAppsChanges(t, changes, func(w *World, devices []*Peer, key string) {
		for _, device := range devices {
			w.Drain(device)
		}
		w.ExpectProfile(key, fmt.Sprintf("egret/%s/%s/%s", want.DisplayName, want.Bio, want.Payload))
		w.Tune = func(*node.Config) {}
		for range 6 { // so that repair must copy it
			w.Add()
		}
		time.Sleep(time.Minute)
		for name, count := range map[string]int{"wren": 0, "w": 0, "egret": 1, "g": 1} {
			answer := Must(w.Phone().People(w.Ctx, api.Request{Query: name}))
			if len(answer.Results) != count || answer.Partial {
				w.T.Fatalf("%s finds %d people, and partial is %v", name, len(answer.Results), answer.Partial)
			}
			for _, shown := range answer.Results {
				expectSigned(w, shown, want)
			}
		}

		Must(App(devices[0]).ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("short")}))
		if merged := Must(devices[1].Profile(w.Ctx, key)).Results[0].Merged; len(merged) > 0 {
			w.T.Errorf("after the app's next edit the profile still has %d more versions", len(merged))
		}
	})
}

// expectSigned checks a result as an app in another language would.
func expectSigned(w *World, shown api.Profile, want api.ProfileDraft) {
	key := Must(posting.ParseKey(shown.Key))
	versions := append(shown.Merged, api.SignedVersion{Signed: shown.Signed, Signature: shown.Signature})
	for _, value := range []string{want.DisplayName, want.Bio, string(want.Payload)} {
		holds := func(v api.SignedVersion) bool {
			return ed25519.Verify(key[:], v.Signed, v.Signature) && bytes.Contains(v.Signed, []byte(value))
		}
		if !slices.ContainsFunc(versions, holds) {
			w.T.Errorf("no signed version has %.8q", value)
		}
	}
	if !bytes.Contains(shown.Signed, []byte(want.Username)) || len(shown.Merged) != 3 {
		w.T.Errorf("signed lacks the username, or there are %d more versions and not 3", len(shown.Merged))
	}
}

func TestAnAppsEditDoesNotUndoACrossingRemoval(t *testing.T) {
	changes := []api.ProfileChange{{Remove: true}, {Bio: new("wades")}}
	crossAppsChanges(t, changes, func(w *World, devices []*Peer, key string) {
		w.Drain(devices[0])
		w.ExpectProfile(key, "")
		time.Sleep(time.Minute)
		Must(App(devices[0]).ChangeProfile(w.Ctx, api.ProfileChange{Username: new("stork")}))
		w.ExpectProfile(key, "stork///")
	})
}

func TestOfAnAppsTwoPendingEditsOfOneFieldTheLoserIsHeld(t *testing.T) {
	changes := []api.ProfileChange{{Bio: new("wades")}, {Bio: new("nests")}}
	crossAppsChanges(t, changes, func(w *World, devices []*Peer, key string) {
		// Its peer is away until the other is saved, or else it might be made, and then replaced.
		Offline(devices[0], true)
		w.Drain(devices[1])
		Offline(devices[0], false)
		held := w.ExpectHeld(devices[0], api.ByProfile)[0]
		if _, err := devices[0].Confirm(w.Ctx, held.ID); !errors.Is(err, api.ErrConflict) {
			w.T.Errorf("confirming what the peer cannot sign anew: %v", err)
		}
		if _, err := devices[0].Cancel(w.Ctx, held.ID); !errors.Is(err, api.ErrConflict) {
			w.T.Errorf("cancelling what had gone out: %v", err)
		}
		w.ExpectHeld(devices[0])
		if bio := Must(devices[0].Profile(w.Ctx, key)).Results[0].Bio; bio != "nests" {
			w.T.Errorf("the bio is %q", bio)
		}
	})
}
