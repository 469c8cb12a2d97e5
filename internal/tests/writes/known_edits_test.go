package writes_test

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// unlessProfileHas describes a profile that fails a test, once the devices have nothing pending or held.
func unlessProfileHas(w *World, key string, isRight func(api.Profile) bool, devices ...*Peer) error {
	time.Sleep(time.Minute)
	shown := Must(w.Peers[1].Profile(w.Ctx, key)).Results
	waits := func(device *Peer) bool { return len(w.Listed(device)) > 0 }
	if len(shown) == 0 || isRight(shown[0]) || slices.ContainsFunc(devices, waits) {
		return nil
	}
	return fmt.Errorf("nothing is held, the name is %q and the bio %q", shown[0].DisplayName, shown[0].Bio)
}

func TestKnownBugAChangeBetweenTwoWrongClocksUndoesALaterOne(t *testing.T) {
	withProfile(t, func(w *World, phone, laptop *Peer, key string) {
		w.RestartOffline(phone, 30*time.Second)
		Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("older")}))
		time.Sleep(Due)
		Must(laptop.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("newer")}))
		time.Sleep(time.Minute)
		w.RestartOffline(phone, time.Hour)
		Offline(phone, false)
		knownbug.Always(w.T, func() error {
			return unlessProfileHas(w, key, func(p api.Profile) bool { return p.Bio == "newer" }, phone)
		})
	})
}

// No replica takes either version until both apps have been told that theirs is pending.
func crossPendingChanges(t *testing.T, first api.ProfileChange, isRight func(api.Profile) bool) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		var refuses atomic.Bool
		w.InterceptAll(func(code uint8, _ string, _ peerid.ID, _ any, next func() (any, error)) (any, error) {
			if code == wire.WriteMethod.Code && refuses.Load() {
				return nil, transport.ErrBusy
			}
			return next()
		})
		phone, laptop := w.Phone(), w.Phone()
		devices := [2]api.Peer{App(phone), App(laptop)}
		key := Must(devices[0].SetProfile(w.Ctx, api.ProfileDraft{Username: "wren"})).Key
		time.Sleep(Due)
		refuses.Store(true)
		time.AfterFunc(3*time.Second, func() { refuses.Store(false) })
		atOnce(w, 5*time.Millisecond, devices, [2]api.ProfileChange{first, {Bio: new("wades")}})
		knownbug.Always(t, func() error { return unlessProfileHas(w, key, isRight, phone, laptop) })
	})
}

func TestKnownBugOfAnAppsTwoPendingEditsOneIsLost(t *testing.T) {
	hasBoth := func(p api.Profile) bool { return p.Bio != "" && p.DisplayName != "" }
	crossPendingChanges(t, api.ProfileChange{DisplayName: new("Grey")}, hasBoth)
}

func TestKnownBugAnAppsEditUndoesACrossingRemoval(t *testing.T) {
	crossPendingChanges(t, api.ProfileChange{Remove: true}, func(api.Profile) bool { return false })
}

func TestKnownBugReplicasThatRestartForgetWhatAnUnansweredEditDisplaced(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		members := slices.Clone(w.Peers)
		shown := displaceUnheard(w, func() {
			w.Tune = func(*node.Config) {}
			w.RestartWith(members, Due, nil)
		})
		knownbug.Always(t, func() error {
			if len(shown.Payload) == 0 {
				return errors.New("a saved edit is lost")
			}
			return nil
		})
	})
}
