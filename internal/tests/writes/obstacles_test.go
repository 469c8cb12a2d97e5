package writes_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// trouble returns a reply in place of the true one, or says that the request is to go unanswered.
type trouble func(request any) (reply any, ignored bool)

func atStorm(reply any) trouble {
	return func(request any) (any, bool) {
		write, isWrite := request.(wire.Request[wire.Write])
		offer, isOffer := request.(wire.Request[wire.Offer])
		if storm := shard.Word("storm").Shard; isWrite && write.Body.Shard == storm || isOffer && offer.Body.Shard == storm {
			return reply, reply == nil
		}
		return nil, false
	}
}

func TestAPendingPostSaysWhatItWaitsFor(t *testing.T) {
	cases := map[api.Obstacle]trouble{
		{At: api.AtGate, Cause: "silence"}: func(request any) (any, bool) {
			_, is := request.(wire.Request[wire.Admit])
			return nil, is
		},
		{At: api.AtAuthor, Cause: "silence"}: func(request any) (any, bool) {
			write, is := request.(wire.Request[wire.Write])
			return nil, is && write.Body.Shard == shard.Author(Must(posting.Parse(write.Body.Record)).Author, shard.Posts)
		},
		{At: api.AtHome, Term: "storm", Cause: "contacts"}: func(request any) (any, bool) {
			lookup, is := request.(overlay.Lookup)
			return nil, is && lookup.Pos == shard.Word("storm").Shard.Position()
		},
		{At: api.AtHome, Term: "storm", Cause: "silence"}: atStorm(nil),
		{At: api.AtHome, Term: "storm", Cause: "leases"}:  atStorm(wire.Reply[wire.Written]{}),
		{At: api.AtHome, Term: "storm", Cause: "disagreement"}: atStorm(
			wire.Reply[wire.Written]{Serving: true, Body: wire.Written{Outcome: wire.Redirected}}),
	}
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		var present atomic.Pointer[trouble]
		w.RestartAll(func(cfg *node.Config) {
			cfg.Intercept = func(_ context.Context, _ uint8, _ peerid.Peer, request any, next func() (any, error)) (any, error) {
				if trouble := present.Load(); trouble != nil {
					if reply, ignored := (*trouble)(request); ignored {
						time.Sleep(3 * time.Second)
					} else if reply != nil {
						return reply, nil
					}
				}
				return next()
			}
		})
		for want, trouble := range cases {
			phone := w.Phone()
			present.Store(&trouble)
			receipt := w.Pend(phone, api.Draft{Text: "storm tram"})
			if !slices.Equal(receipt.Obstacles, []api.Obstacle{want}) {
				t.Errorf("the post waits for %+v, want %+v", receipt.Obstacles, want)
			}
			present.Store(nil)
			if w.Drain(phone); len(Must(phone.Receipt(w.Ctx, receipt.ID)).Obstacles) > 0 {
				t.Error("a saved post has obstacles")
			}
		}
		time.Sleep(3 * time.Second)
	})
}
