package node_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// holdWritesOf keeps the writes of a text from their replicas until wake is called. storing is closed at the first.
func (w *world) holdWritesOf(text string) (storing <-chan struct{}, wake func()) {
	begun, awake := make(chan struct{}), make(chan struct{})
	begin := sync.OnceFunc(func() { close(begun) })
	w.interceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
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
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		storing, wake := w.holdWritesOf("regret")
		var slept atomic.Int64
		w.tune = func(cfg *node.Config) {
			cfg.ClientOnly, cfg.Wall = true, func() time.Time { return time.Now().Add(time.Duration(slept.Load())) }
		}
		phone := w.add()
		laptop := w.laptopOf(phone)
		w.save(phone, api.Draft{Text: "tide"})
		purge := api.Purge{All: true, Until: time.Now().Add(-time.Minute)}
		w.purge(laptop, purge)

		var publishing sync.WaitGroup
		publishing.Go(func() { must(phone.Publish(w.ctx, api.Draft{Text: "regret", Time: purge.Until.Add(-time.Hour)})) })
		<-storing
		state := must(laptop.DeletePosts(w.ctx, purge)).State
		slept.Store(int64(time.Minute))
		wake()
		if publishing.Wait(); state != api.Saved {
			t.Fatalf("the purge was %s", state)
		}
		w.drain(phone)
		time.Sleep(due)
		w.expectShown("regret")
	})
}

// The writes that a device was about to send when it slept leave when it wakes, before it can ask anything.
func TestAnAppsPostThatIsStoredLateDoesNotOutliveAPurge(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		_, wake := w.holdWritesOf("regret")
		phone, laptop := w.phone(), w.phone()
		post := w.pend(app(phone), api.Draft{Text: "regret"})
		offline(phone, true)
		w.purge(app(laptop), api.Purge{All: true})
		wake()
		time.Sleep(time.Second)
		offline(phone, false)
		time.Sleep(time.Minute)
		w.expectShown("from:" + hex.EncodeToString(appKey))
		if state := must(phone.Receipt(w.ctx, post.ID)).State; state != api.Deleted {
			t.Errorf("the receipt says %s", state)
		}
	})
}

// An app may stop after the first step of its purge, and only the app can delete a post that has been stored.
func TestAnAppsStoredPostIsNotCalledDeletedForACutoffAlone(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		var unreachable atomic.Bool
		w.interceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			write, is := request.(wire.Request[wire.Write])
			offer, offers := request.(wire.Request[wire.Offer])
			if ofWord := shard.Word("regret").Shard; unreachable.Load() && (is && write.Body.Shard == ofWord || offers && offer.Body.Shard == ofWord) {
				return nil, transport.ErrBusy
			}
			return next()
		})
		phone, laptop := w.phone(), w.phone()
		unreachable.Store(true)
		post := w.pend(app(phone), api.Draft{Text: "regret"})
		w.kill(phone)
		w.beginAppsPurge(laptop)
		unreachable.Store(false)
		w.start(phone)
		time.Sleep(time.Minute)
		w.expectShown("from:"+hex.EncodeToString(appKey), post)
		if state := must(phone.Receipt(w.ctx, post.ID)).State; state != api.Pending {
			t.Errorf("the receipt of a post that shows says %s", state)
		}

		w.purge(app(laptop), api.Purge{All: true})
		w.drain(phone)
		if state := must(phone.Receipt(w.ctx, post.ID)).State; state != api.Deleted {
			t.Errorf("after a whole purge the receipt says %s", state)
		}
	})
}

// beginAppsPurge saves the cutoff, and deletes nothing.
func (w *world) beginAppsPurge(p *peer) {
	prepared := must(p.Prepare(w.ctx, api.Write{Key: hex.EncodeToString(appKey), Purge: &api.Purge{All: true}}))
	for _, message := range prepared.Messages {
		prepared.Signatures = append(prepared.Signatures, ed25519.Sign(appSecret, message))
	}
	must(p.Submit(w.ctx, prepared))
}
