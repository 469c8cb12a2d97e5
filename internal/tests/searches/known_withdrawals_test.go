package searches_test

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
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

// Each copy has the key that the other lacks, and no peer can sign a third.
func TestKnownBugAnAppsPendingUnmuteAndACrossingOneUndoEachOther(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		cutOff := cutOffAtTheGate(w)
		phone, laptop := w.Phone(), App(w.Phone())
		publishAs(w, App(phone), true, 0, 1, 2)
		cutOff.Store(phone)
		publishAs(w, App(phone), false, 0)
		cutOff.Store(nil)
		publishAs(w, laptop, false, 1)
		Offline(phone, false)
		w.Drain(phone)
		knownbug.Always(t, func() error {
			if !slices.Equal(publicMutes(w, laptop), []string{pest(2)}) {
				return errors.New("unmuted keys are public")
			}
			return nil
		})
		if publishAs(w, laptop, true); !slices.Equal(publicMutes(w, laptop), []string{pest(2)}) {
			t.Error("the next publishing has not taken them off")
		}
	})
}

// The phone finds its copy alone in its batch, as it would if a snapshot of it had already deleted the old part.
func TestKnownBugACopyThatIsOnItsWayOutlivesItsBatch(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		var cutOff atomic.Pointer[Peer]
		arrive := make(chan struct{})
		w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			write, _ := request.(wire.Request[wire.Write])
			if device := cutOff.Load(); device != nil && bytes.Contains(write.Body.Record, []byte("has:of-")) {
				Offline(device, true)
				<-arrive
			}
			return next()
		})
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		publishAs(w, laptop, true, 0, 1, 2)
		cutOff.Store(phone)
		time.AfterFunc(time.Second, func() {
			cutOff.Store(nil)
			publishAs(w, laptop, true, 3)
			publishAs(w, laptop, false, 1)
			close(arrive)
		})
		publishAs(w, phone, false, 0)
		time.Sleep(Due)
		Offline(phone, false)
		w.Drain(phone)
		knownbug.Always(t, func() error {
			if slices.Contains(publicMutes(w, laptop), pest(1)) {
				return errors.New("an unmuted key is public")
			}
			return nil
		})
	})
}
