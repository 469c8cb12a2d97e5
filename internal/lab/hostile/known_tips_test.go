package hostile

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// feignWatches says that it keeps a watch, and sends no tip.
func feignWatches() []trick {
	return []trick{on(wire.WatchMethod, func(call[wire.Watch, wire.Watching]) (wire.Watching, error) {
		return wire.Watching{State: wire.WatchKept}, nil
	})}
}

// followBesideLiars describes how late a resting live search gives a post, if that is after it is due.
func (w *world) followBesideLiars(liars int) error {
	w.corrupt(w.replicas(wordShard())[:liars], feignWatches())
	w.start()
	var given atomic.Bool
	w.misbehaving.Go(func() {
		for event := range w.reader.Watch(w.ctx, api.Request{Query: word}) {
			given.CompareAndSwap(false, event.Kind == api.EventPost)
		}
	})
	time.Sleep(time.Minute)
	w.publish(1)
	saved := time.Now()
	for !given.Load() {
		if time.Sleep(time.Second); time.Since(saved) > 5*time.Minute+due {
			w.Fatal("the post is held back for over five minutes")
		}
	}
	if took := time.Since(saved); took > due {
		return fmt.Errorf("the post is given after %v", took)
	}
	return nil
}

func TestThreeHoldersHoldBackNoLiveNews(t *testing.T) {
	simulate(t, 8, func(w *world) { w.check(w.followBesideLiars(3)) })
}

func TestKnownBugFourHoldersHoldBackLiveNews(t *testing.T) {
	simulate(t, 8, func(w *world) { knownbug.Always(w.T, func() error { return w.followBesideLiars(4) }) })
}
