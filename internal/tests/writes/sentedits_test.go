package writes_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// withSentEdit gives a test send, at which the phone sends the bio "wades" and loses its link. That arrives or not.
func withSentEdit(t *testing.T, arrives bool, test func(w *World, phone, laptop *Peer, key string, send func())) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		var cutOff atomic.Pointer[Peer]
		w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			write, _ := request.(wire.Request[wire.Write])
			device := cutOff.Load()
			if device == nil || !strings.Contains(string(write.Body.Record), "wades") {
				return next()
			}
			if arrives {
				_, _ = next()
				time.Sleep(100 * time.Millisecond) // for it to reach the other replicas
			}
			Offline(device, true)
			return nil, transport.ErrSilent
		})
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		key := Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron", Bio: "old"})).Key
		test(w, phone, laptop, key, func() {
			cutOff.Store(phone)
			Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("wades")}))
			cutOff.Store(nil)
		})
	})
}

func TestASentEditDoesNotUndoALaterOneThatTookItBack(t *testing.T) {
	withSentEdit(t, true, func(w *World, phone, laptop *Peer, key string, send func()) {
		send()
		if bio := Must(laptop.Profile(w.Ctx, key)).Results[0].Bio; bio != "wades" {
			w.T.Fatalf("the laptop sees the bio %q", bio)
		}
		Must(laptop.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("old")}))
		Offline(phone, false)
		time.Sleep(time.Minute)
		if bio := Must(laptop.Profile(w.Ctx, key)).Results[0].Bio; bio != "old" {
			w.T.Fatalf("the bio is %q again", bio)
		}
		w.ExpectHeld(phone, api.ByProfile)
	})
}

func TestASentEditKeepsAnEarlierSavedOneThroughARestart(t *testing.T) {
	withSentEdit(t, false, func(w *World, phone, laptop *Peer, key string, send func()) {
		Must(laptop.Profile(w.Ctx, key))
		Offline(laptop, true)
		Must(laptop.ChangeProfile(w.Ctx, api.ProfileChange{DisplayName: new("Grey")}))
		send()
		Offline(laptop, false)
		time.Sleep(time.Minute)
		w.ExpectProfile(key, "heron/Grey/old/")
		w.RestartOffline(phone, 0)
		Offline(phone, false)
		time.Sleep(time.Minute)
		w.ExpectProfile(key, "heron/Grey/wades/")
	})
}

func TestASentEditLastsThoughBothDevicesHaveSetOtherFieldsSince(t *testing.T) {
	withSentEdit(t, false, func(w *World, phone, laptop *Peer, key string, send func()) {
		send()
		time.Sleep(10 * time.Second)
		Must(laptop.ChangeProfile(w.Ctx, api.ProfileChange{DisplayName: new("Grey")}))
		Offline(phone, false)
		Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Username: new("stork")}))
		w.Drain(phone)
		w.ExpectProfile(key, "stork/Grey/wades/")
	})
}

func TestASentEditEndsIfItsDeviceHasSetItsFieldsSince(t *testing.T) {
	withSentEdit(t, false, func(w *World, phone, _ *Peer, key string, send func()) {
		send()
		time.Sleep(10 * time.Second)
		Offline(phone, false)
		Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("old")}))
		w.ExpectProfile(key, "heron//old/")
		w.ExpectListed(phone)
	})
}

func TestAChangeThatHasShownIsNotCalledCancelledWhileItsSuccessorIsPending(t *testing.T) {
	withSentEdit(t, true, func(w *World, phone, laptop *Peer, key string, send func()) {
		send()
		Must(laptop.Profile(w.Ctx, key))
		Must(laptop.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("fishes")}))
		Offline(phone, false)
		held := w.ExpectHeld(phone, api.ByProfile)[0]
		send()
		for _, write := range Must(phone.Pending(w.Ctx)) {
			if write.Cancellable {
				w.T.Errorf("a change that has gone out is listed as %+v", write)
			}
		}
		if state, err := phone.Cancel(w.Ctx, held.ID); err == nil {
			w.T.Errorf("its cancel says %s", state)
		}
		Offline(phone, false)
		w.Drain(phone)
		w.ExpectProfile(key, "heron//wades/")
	})
}
