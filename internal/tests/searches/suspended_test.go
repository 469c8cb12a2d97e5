package searches_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// suspendAcrossAnEpoch stands for an app that is suspended while an epoch ends. Its stream takes no turn, and holders
// have forgotten its watches whenever it renews them. It hears no tips.
func suspendAcrossAnEpoch(w *World, flare int) error {
	const posts = 5
	end := posting.FirstAt(shard.EpochAt(posting.OrderAt(time.Now().Add(4*time.Minute))).Last() + 1).Time()
	time.Sleep(time.Until(end.Add(-3 * time.Minute)))
	w.Grow(8)
	w.InterceptAll(func(code uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
		if code == wire.WatchMethod.Code && request.(wire.Watch).Shard == nil {
			return wire.Watching{State: wire.WatchForgotten}, nil
		}
		if code == wire.TipMethod.Code && time.Until(end) < 42*time.Second {
			return nil, transport.ErrSilent
		}
		return next()
	})
	time.Sleep(time.Until(end.Add(-80 * time.Second)))
	w.PublishMany(flare, 10*time.Millisecond, func(i int) api.Draft { return api.Draft{Text: "quake" + MarksFor(i)} })
	reader, resume := w.Peers[1], end.Add(70*time.Second)

	var given, warnings atomic.Int32
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(w.Ctx)
	defer cancel()
	watching.Go(func() {
		for event, err := range reader.Watch(ctx, api.Request{Query: "quake"}) {
			switch {
			case err != nil || event.Kind == api.EventSkipped:
				warnings.Add(1)
			case event.Post.Text == "quake pause":
				time.Sleep(time.Until(resume))
			case event.Post.Text == "quake meanwhile":
				given.Add(1)
			}
		}
	})
	time.Sleep(time.Until(end.Add(-45 * time.Second)))
	w.Save(w.Peers[0], api.Draft{Text: "quake pause"})
	time.Sleep(5 * time.Second)
	w.PublishMany(posts, 100*time.Millisecond, func(int) api.Draft { return api.Draft{Text: "quake meanwhile"} })
	time.Sleep(time.Until(resume.Add(time.Minute)))
	if given.Load() < posts && warnings.Load() == 0 {
		return fmt.Errorf("a minute later the stream has given %d of %d posts, and no warning", given.Load(), posts)
	}
	return nil
}

func TestASuspendedStreamCatchesUpWithAHome(t *testing.T) {
	InWorld(t, 0, 1000, func(t *testing.T, w *World) {
		if err := suspendAcrossAnEpoch(w, 10); err != nil {
			t.Error(err)
		}
	})
}

// The first page is no longer read once the lanes' epoch has ended, so their logs must list prompt posts too.
func TestASuspendedStreamCatchesUpWithLanes(t *testing.T) {
	InWorld(t, 0, 1000, func(t *testing.T, w *World) {
		if err := suspendAcrossAnEpoch(w, 90); err != nil {
			t.Error(err)
		}
	})
}
