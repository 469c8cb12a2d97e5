package searches_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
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

func TestKnownBugTwoPublishingsThatCrossAWithdrawalListItsKeysAgain(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		laptop := w.Phone()
		phones := []*Peer{w.LaptopOf(laptop), w.LaptopOf(laptop)}
		for i, phone := range phones {
			phone.Host.SetLink(simnet.Link{Delay: 150 * time.Millisecond})
			Must(0, phone.SetMuted(w.Ctx, pest(5+i), true))
		}
		knownbug.Always(t, func() error {
			for delay := time.Duration(0); delay < 3*time.Second; delay += 100 * time.Millisecond {
				mutePests(w, laptop, 5)
				Must(laptop.PublishMutes(w.Ctx, "", true))
				time.Sleep(Due)
				var publishings sync.WaitGroup
				for _, phone := range phones {
					publishings.Go(func() { _, _ = phone.PublishMutes(w.Ctx, "", true) }) // it may meet a conflict
				}
				time.Sleep(delay)
				_, err := laptop.PublishMutes(w.Ctx, "", false)
				if publishings.Wait(); slices.Contains(publicMutes(w, laptop), pest(0)) && err == nil {
					return fmt.Errorf("%v apart, a withdrawn key is public again", delay)
				}
				Must(laptop.PublishMutes(w.Ctx, "", false))
			}
			return nil
		})
	})
}

func TestKnownBugAPublishingCopiesBackAKeyWhoseUnmuteIsPending(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		cutOff := cutOffAtTheGate(w)
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		mutePests(w, phone, 3)
		Must(phone.PublishMutes(w.Ctx, "", true))
		time.Sleep(Due)
		Must(0, phone.SetMuted(w.Ctx, pest(0), false))
		cutOff.Store(phone)
		if state := Must(phone.PublishMutes(w.Ctx, "", true)).State; state != api.Pending {
			t.Fatalf("the unmute is %s", state)
		}
		cutOff.Store(nil)
		Must(0, laptop.SetMuted(w.Ctx, pest(3), true))
		Must(laptop.PublishMutes(w.Ctx, "", true))
		Offline(phone, false)
		w.Drain(phone)
		knownbug.Always(t, func() error {
			if slices.Contains(publicMutes(w, phone), pest(0)) {
				return errors.New("a key is public after its unmute was saved")
			}
			return nil
		})
	})
}
