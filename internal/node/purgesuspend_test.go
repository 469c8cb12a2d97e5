package node_test

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// A suspend stops a device's timers, and shows only as a jump of its wall clock. To fit between two of the
// phone's timers, the purge is a repeat, which does not wait for other devices.
func TestAPostWhoseDeviceSleepsAsItIsStoredDoesNotOutliveAPurge(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		storing, awake := make(chan struct{}), make(chan struct{})
		begin := sync.OnceFunc(func() { close(storing) })
		w.interceptAll(func(_ uint8, _ string, _ transport.ID, request any, next func() (any, error)) (any, error) {
			if write, is := request.(wire.Request[wire.Write]); is && bytes.Contains(write.Body.Record, []byte("regret")) {
				begin()
				<-awake
			}
			return next()
		})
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
		close(awake)
		if publishing.Wait(); state != api.Saved {
			t.Fatalf("the purge was %s", state)
		}
		w.drain(phone)
		time.Sleep(due)
		w.expectShown("regret")
	})
}
