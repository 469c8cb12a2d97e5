package load_test

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestALargeBacklogIsSavedPostByPost(t *testing.T) {
	const few, many = 30, 1000
	InWorld(t, 7, 1000, func(t *testing.T, w *World) {
		for _, posts := range []int{few, many} {
			phone := w.AddWriter(100_000)
			Offline(phone, true)
			w.PendAll(phone, Numbered("tide", posts), 10*time.Millisecond)
			Offline(phone, false)
			time.Sleep(time.Minute)
			saved := posts - len(Must(phone.Pending(w.Ctx)))
			if t.Logf("%d of %d posts are saved after a minute", saved, posts); saved < few {
				t.Errorf("the upload is enough for %d", few)
			}
		}
	})
}

func TestOlderPostsWhoseShardIsDownLeaveUploadForNewerOnes(t *testing.T) {
	const stuck = 40
	InWorld(t, 0, 1000, func(t *testing.T, w *World) {
		var replicas Ignoring
		w.Tune = replicas.Tune
		w.Grow(7)
		phone := w.AddWriter(100_000)
		replicas.Only("storm")
		Offline(phone, true)
		w.PendAll(phone, append(Numbered("storm word", stuck), Numbered("tide", 10)...), 10*time.Millisecond)
		Offline(phone, false)
		time.Sleep(2 * time.Minute)
		if left := len(Must(phone.Pending(w.Ctx))); left != stuck {
			t.Errorf("%d posts are pending, and %d have a shard that is down", left, stuck)
		}
	})
}

func TestABacklogThatOutlastsItsAdmissionsWastesNoWrites(t *testing.T) {
	InWorld(t, 7, 1000, func(t *testing.T, w *World) {
		var refused atomic.Int64
		w.RestartAll(func(cfg *node.Config) {
			cfg.Intercept = func(_ context.Context, _ uint8, _ peerid.Peer, _ any, next func() (any, error)) (any, error) {
				answer, err := next()
				if reply, ok := answer.(wire.Reply[wire.Written]); ok && err == nil && reply.Serving && reply.Body.Outcome == wire.NotAdmitted {
					refused.Add(1)
				}
				return answer, err
			}
		})
		took := w.SaveAll(w.AddWriter(100_000), 200, "one two three four five six seven eight")
		if took < 2*time.Minute || took > 9*time.Minute || refused.Load() > 0 {
			t.Errorf("the backlog took %v of virtual time, and %d writes came with a lapsed admission", took, refused.Load())
		}
	})
}

func TestACrowdOfWritersCannotEmptyAReplicasBudget(t *testing.T) {
	const budget, writers, lasts = 200_000, 20, 10 * time.Second
	InWorld(t, 5, 1000, func(t *testing.T, w *World) {
		w.RestartAll(func(cfg *node.Config) { cfg.UploadBitsPerSecond = budget })
		replica := w.Peers[0]
		to := peerid.Peer{ID: replica.Client().Endpoint.ID(), Addr: replica.Addr()}
		var crowd []*Peer
		for range writers {
			crowd = append(crowd, w.AddWriter(-1))
		}
		time.Sleep(5 * time.Second)
		before := replica.Stats()

		var offering sync.WaitGroup
		ctx, cancel := context.WithTimeout(w.Ctx, lasts)
		defer cancel()
		for i := 0; ctx.Err() == nil; i++ {
			offer := wire.Offer{Shard: shard.Word("rain").Shard}
			binary.BigEndian.PutUint64(offer.Record[8:], w.Rand.Uint64())
			offering.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, quorum.RoundTime)
				defer cancel()
				_, _ = wire.OfferMethod.Call(ctx, crowd[i%writers].Client().Endpoint, to, wire.Request[wire.Offer]{Body: offer})
			})
			time.Sleep(time.Millisecond) // several times what it can answer
		}
		offering.Wait()

		after := replica.Stats()
		dropped := after.Drops[transport.DropOverBudget] - before.Drops[transport.DropOverBudget]
		used := float64(after.BytesSent[transport.Publish]-before.BytesSent[transport.Publish]) * 8 / budget / lasts.Seconds()
		if dropped > 0 || used < 0.8 {
			t.Errorf("answers took %.0f%% of the budget, and %d requests met an empty one", 100*used, dropped)
		}
	})
}
