package searches_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/keyset"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// The withdrawal voids the laptop's record when it arrives, and no peer can sign its delete.
func TestKnownBugAnAppsPendingWithdrawalLeavesLaterRecordsReadable(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		cutOff := cutOffAtTheGate(w)
		phone, laptop := w.Phone(), App(w.Phone())
		cutOff.Store(phone)
		Must(App(phone).PublishMutes(w.Ctx, "", false))
		cutOff.Store(nil)
		publishAs(w, laptop, true, 0)
		Offline(phone, false)
		w.Drain(phone)
		time.Sleep(Due)
		records := recordsOf(w, laptop)
		if len(records.Keys()) > 0 {
			t.Error("followers still hide the key")
		}
		knownbug.Always(t, func() error {
			if slices.ContainsFunc(records, func(r keyset.Record) bool { return len(r.Keys()) > 0 }) {
				return errors.New("a withdrawn key can be read")
			}
			return nil
		})
		Must(laptop.PublishMutes(w.Ctx, "", false))
		expectPublic(w, laptop)
	})
}

// The publishing is the later request, and nothing tells its member that it has come to nothing.
func TestKnownBugAPendingWithdrawalDropsALaterPendingPublishing(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		cutOff, phone := cutOffAtTheGate(w), w.Phone()
		laptop := w.LaptopOf(phone)
		cutOff.Store(phone)
		Must(0, withdraw(w, phone))
		time.Sleep(time.Minute)
		cutOff.Store(laptop)
		publishAs(w, laptop, true, 0)
		cutOff.Store(nil)
		for _, device := range []*Peer{phone, laptop} {
			Offline(device, false)
			time.Sleep(time.Minute)
		}
		knownbug.Always(t, func() error {
			if len(publicMutes(w, laptop))+len(Must(laptop.Pending(w.Ctx))) == 0 {
				return errors.New("the key is neither listed nor held")
			}
			return nil
		})
	})
}
