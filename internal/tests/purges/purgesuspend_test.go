package purges_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// holdWritesOf keeps the writes of a text from their replicas until wake is called. storing is closed at the first.
func holdWritesOf(w *World, text string) (storing <-chan struct{}, wake func()) {
	begun, awake := make(chan struct{}), make(chan struct{})
	begin := sync.OnceFunc(func() { close(begun) })
	w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
		if write, is := request.(wire.Request[wire.Write]); is && bytes.Contains(write.Body.Record, []byte(text)) {
			begin()
			<-awake
		}
		return next()
	})
	return begun, func() { close(awake) }
}

// A suspend stops a device's timers, and shows only as a jump of its wall clock. To fit between two of the
// phone's timers, the purge is a repeat, which does not wait for other devices.
func TestAPostWhoseDeviceSleepsAsItIsStoredDoesNotOutliveAPurge(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		storing, wake := holdWritesOf(w, "regret")
		var slept atomic.Int64
		w.Tune = func(cfg *node.Config) {
			cfg.ClientOnly, cfg.Wall = true, func() time.Time { return time.Now().Add(time.Duration(slept.Load())) }
		}
		phone := w.Add()
		laptop := w.LaptopOf(phone)
		w.Save(phone, api.Draft{Text: "tide"})
		purge := api.Purge{All: true, Until: time.Now().Add(-time.Minute)}
		w.Purge(laptop, purge)

		var publishing sync.WaitGroup
		publishing.Go(func() { Must(phone.Publish(w.Ctx, api.Draft{Text: "regret", Time: purge.Until.Add(-time.Hour)})) })
		<-storing
		state := Must(laptop.DeletePosts(w.Ctx, purge)).State
		slept.Store(int64(time.Minute))
		wake()
		if publishing.Wait(); state != api.Saved {
			t.Fatalf("the purge was %s", state)
		}
		w.ExpectHeld(phone, api.ByPurge)
		time.Sleep(Due)
		w.ExpectShown("regret")
	})
}

// The writes that a device was about to send when it slept leave when it wakes, before it can ask anything.
func TestAnAppsPostThatIsStoredLateDoesNotOutliveAPurge(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		_, wake := holdWritesOf(w, "regret")
		phone, laptop := w.Phone(), w.Phone()
		post := w.Pend(App(phone), api.Draft{Text: "regret"})
		Offline(phone, true)
		w.Purge(App(laptop), api.Purge{All: true})
		wake()
		time.Sleep(time.Second)
		Offline(phone, false)
		time.Sleep(time.Minute)
		w.ExpectShown("from:" + hex.EncodeToString(AppKey))
		w.ExpectHeld(phone, api.ByPurge)
		Must(App(phone).Delete(w.Ctx, post.ID, ""))
		w.Drain(phone)
		if state := Must(phone.Receipt(w.Ctx, post.ID)).State; state != api.Deleted {
			t.Errorf("the receipt says %s", state)
		}
	})
}

// An app may stop after the first step of its purge.
func TestAnAppsCutoffAloneDeletesItsPosts(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		var unreachable atomic.Bool
		w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			write, is := request.(wire.Request[wire.Write])
			offer, offers := request.(wire.Request[wire.Offer])
			if ofWord := shard.Word("regret").Shard; unreachable.Load() && (is && write.Body.Shard == ofWord || offers && offer.Body.Shard == ofWord) {
				return nil, transport.ErrBusy
			}
			return next()
		})
		phone, laptop := w.Phone(), w.Phone()
		Must(App(phone).Publish(w.Ctx, api.Draft{Text: "regret"}))
		unreachable.Store(true)
		post := w.Pend(App(phone), api.Draft{Text: "regret"})
		w.Kill(phone)
		beginAppsPurge(w, laptop)
		unreachable.Store(false)
		w.Start(phone)
		time.Sleep(time.Minute)
		w.ExpectShown("from:" + hex.EncodeToString(AppKey))
		w.ExpectShown("regret")
		held := w.ExpectHeld(phone, api.ByPurge)[0].ID
		if _, err := phone.Confirm(w.Ctx, held); !errors.Is(err, api.ErrConflict) {
			t.Errorf("confirming what only the app can sign anew: %v", err)
		}
		Must(App(phone).Delete(w.Ctx, post.ID, ""))
		w.Drain(phone)
		if state := Must(phone.Receipt(w.Ctx, post.ID)).State; state != api.Deleted {
			t.Errorf("after its delete the receipt says %s", state)
		}
	})
}

// beginAppsPurge saves the cutoff, and deletes nothing.
func beginAppsPurge(w *World, p *Peer) {
	prepared := Must(p.Prepare(w.Ctx, api.Write{Key: hex.EncodeToString(AppKey), Purge: &api.Purge{All: true}}))
	for _, message := range prepared.Messages {
		prepared.Signatures = append(prepared.Signatures, ed25519.Sign(AppSecret, message))
	}
	Must(p.Submit(w.Ctx, prepared))
}
