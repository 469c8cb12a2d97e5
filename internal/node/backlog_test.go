package node_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// restartAll restarts every peer with other settings.
func (w *world) restartAll(tune func(*node.Config)) {
	w.tune = tune
	for _, p := range w.peers {
		w.kill(p)
		w.start(p)
		w.settle()
	}
}

// addWriter joins a client-only peer.
func (w *world) addWriter(bitsPerSecond int) *peer {
	w.tune = func(cfg *node.Config) { cfg.ClientOnly, cfg.UploadBitsPerSecond = true, bitsPerSecond }
	p := w.add()
	w.eventually("the writer has joined", func() bool { return must(p.Status(w.ctx)).Role == api.Client })
	return p
}

// saveAll publishes so many backdated posts at once, and returns how long they took to be saved, or ten minutes.
func (w *world) saveAll(p *peer, posts int, text string) time.Duration {
	start := time.Now()
	var publishing sync.WaitGroup
	for i := range posts {
		publishing.Go(func() {
			id := must(p.Publish(w.ctx, api.Draft{Text: fmt.Sprint(text, " ", i), Time: start.Add(-time.Hour)})).ID
			for must(p.Receipt(w.ctx, id)).State != api.Saved && time.Since(start) < 10*time.Minute {
				time.Sleep(time.Second)
			}
		})
	}
	publishing.Wait()
	return time.Since(start)
}

func TestABacklogThatOutlastsItsAdmissionsWastesNoWrites(t *testing.T) {
	inWorld(t, 7, 1000, func(t *testing.T, w *world) {
		var refused atomic.Int64
		w.restartAll(func(cfg *node.Config) {
			cfg.Intercept = func(_ context.Context, _ uint8, _ peerid.Peer, _ any, next func() (any, error)) (any, error) {
				answer, err := next()
				if reply, ok := answer.(wire.Reply[wire.Written]); ok && err == nil && reply.Serving && reply.Body.Outcome == wire.NotAdmitted {
					refused.Add(1)
				}
				return answer, err
			}
		})
		took := w.saveAll(w.addWriter(100_000), 100, "one two three four five six seven eight")
		if took < 2*time.Minute || took > 9*time.Minute || refused.Load() > 0 {
			t.Errorf("the backlog took %v of virtual time, and %d writes came with a lapsed admission", took, refused.Load())
		}
	})
}

func TestACrowdOfWritersCannotEmptyAReplicasBudget(t *testing.T) {
	const budget, writers, lasts = 200_000, 20, 10 * time.Second
	inWorld(t, 5, 1000, func(t *testing.T, w *world) {
		w.restartAll(func(cfg *node.Config) { cfg.UploadBitsPerSecond = budget })
		replica := w.peers[0]
		to := peerid.Peer{ID: replica.Client().Endpoint.ID(), Addr: replica.Addr()}
		var crowd []*peer
		for range writers {
			crowd = append(crowd, w.addWriter(-1))
		}
		time.Sleep(5 * time.Second)
		before := replica.Stats()

		var offering sync.WaitGroup
		ctx, cancel := context.WithTimeout(w.ctx, lasts)
		defer cancel()
		for i := 0; ctx.Err() == nil; i++ {
			offer := wire.Offer{Shard: shard.Word("rain").Shard}
			binary.BigEndian.PutUint64(offer.Record[8:], w.rng.Uint64())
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
