package writes_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// crossUnheard has a laptop save a payload while a phone's bio is on its way. The phone crashes before it hears
// which version its own has met, and is away during meanwhile.
func crossUnheard(w *World, meanwhile func()) api.Profile {
	var cutOff atomic.Pointer[Peer]
	saved := make(chan struct{})
	w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
		write, _ := request.(wire.Request[wire.Write])
		device := cutOff.Load()
		if device == nil || !strings.Contains(string(write.Body.Record), "wades") {
			return next()
		}
		Offline(device, true)
		<-saved
		_, _ = next()
		return nil, transport.ErrSilent
	})
	phone := w.Phone()
	laptop := w.LaptopOf(phone)
	key := Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"})).Key
	time.Sleep(Due)
	Must(laptop.Profile(w.Ctx, key))
	cutOff.Store(phone)
	time.AfterFunc(2*time.Millisecond, func() { _, _ = phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("wades")}) })
	state := Must(laptop.ChangeProfile(w.Ctx, api.ProfileChange{Payload: new([]byte("grey"))})).State
	close(saved)
	time.Sleep(Due)
	if shown := Must(laptop.Profile(w.Ctx, key)).Results[0]; state != api.Saved || len(shown.Merged) == 0 {
		w.T.Fatalf("the laptop's edit is %s, and the phone's has not crossed it", state)
	}
	w.ExpectProfile(key, "heron//wades/grey")
	cutOff.Store(nil)
	w.RestartOffline(phone, 0)
	meanwhile()
	Offline(phone, false)
	w.Drain(phone)
	return Must(laptop.Profile(w.Ctx, key)).Results[0]
}

func TestCrossingEditsBothLastThoughADeviceMissedTheAnswer(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("replicas restart=", restarts), func(t *testing.T) {
			InWorld(t, 6, 100, func(t *testing.T, w *World) {
				members := slices.Clone(w.Peers)
				shown := crossUnheard(w, func() {
					if restarts {
						w.Tune = func(*node.Config) {}
						w.RestartWith(members, Due, nil)
					}
				})
				if shown.Bio != "wades" || string(shown.Payload) != "grey" || len(shown.Merged) > 0 {
					t.Errorf("the bio is %q and the payload %q, in %d more versions", shown.Bio, shown.Payload, len(shown.Merged))
				}
			})
		})
	}
}
