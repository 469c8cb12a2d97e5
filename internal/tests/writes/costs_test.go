package writes_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestADeviceSavesItsCardOnceThoughItRestarts(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		var cards atomic.Int64
		w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			if write, is := request.(wire.Request[wire.Write]); is && write.Body.Shard.Content() == shard.People {
				cards.Add(1)
			}
			return next()
		})
		phone := w.Phone()
		if shards := w.Save(phone, api.Draft{Text: "storm"}).Shards; len(shards) != 1 || cards.Load() == 0 {
			t.Fatalf("the first post has the shards %+v, and wrote %d cards", shards, cards.Load())
		}
		w.Restart(phone)
		time.Sleep(time.Minute)
		cards.Store(0)
		if w.Save(phone, api.Draft{Text: "storm"}); cards.Load() > 0 {
			t.Error("the second post wrote the card again")
		}
	})
}

func TestASavedPostIsNotResentToASleeper(t *testing.T) {
	InWorld(t, 5, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		w.Save(phone, api.Draft{Text: "calm"})
		time.Sleep(time.Minute)
		w.Peers[4].Host.SetState(simnet.Asleep)
		sent := func() uint64 { return phone.Stats().BytesSent[transport.Publish] }
		Must(phone.Publish(w.Ctx, api.Draft{Text: "one two three"}))
		saved := sent()
		if time.Sleep(2 * time.Second); sent() > saved {
			t.Errorf("%d more bytes were sent", sent()-saved)
		}
	})
}
