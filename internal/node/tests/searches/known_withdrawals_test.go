package searches_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// cutOffAtTheGate returns a place for a device, which goes offline as soon as a gate is asked for a slot.
func cutOffAtTheGate(w *World) *atomic.Pointer[Peer] {
	var cutOff atomic.Pointer[Peer]
	w.InterceptAll(func(code uint8, _ string, _ peerid.ID, _ any, next func() (any, error)) (any, error) {
		if device := cutOff.Load(); device != nil && code == wire.AdmitMethod.Code {
			Offline(device, true)
			return nil, transport.ErrSilent
		}
		return next()
	})
	return &cutOff
}

func TestKnownBugAnAppsWithdrawalMissesAPartThatIsPendingElsewhere(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		cutOff := cutOffAtTheGate(w)
		phone, laptop := w.Phone(), w.Phone()
		app := App(phone)
		mutePests(w, app, 1)
		cutOff.Store(phone)
		if state := Must(app.PublishMutes(w.Ctx, "", true)).State; state != api.Pending {
			t.Fatalf("the list is %s", state)
		}
		cutOff.Store(nil)
		time.Sleep(time.Minute)
		withdrawal := Must(App(laptop).PublishMutes(w.Ctx, "", false))
		Offline(phone, false)
		time.Sleep(time.Minute)
		knownbug.Always(t, func() error {
			if withdrawal.State == api.Saved && len(publicMutes(w, app)) > 0 {
				return errors.New("a key has become public after its list's withdrawal was saved")
			}
			return nil
		})
	})
}
