package hostile

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// countRelayed counts the first pages that a peer sends as a relay.
func countRelayed(pages *atomic.Int64) []trick {
	return []trick{on(wire.RelayMethod, func(c readCall) (wire.Reply[wire.Page], error) {
		reply, err := c.honest()
		if len(reply.Body.Records) > 0 && c.request.Body.High == shard.Top() {
			pages.Add(1)
		}
		return reply, err
	})}
}

// The readers of another term's shard take most of a relay's budget.
func TestABusyHolderLeavesACrowdToTheOtherRelays(t *testing.T) {
	const other, lasts, pause = "calm", 8 * time.Second, 45 * time.Millisecond
	simulate(t, relayNetwork, func(w *world) {
		crowd, busy := w.addCrowd(crowdSize), w.from(wordShard().Position())[relayNetwork/2]
		name := other
		for !slices.Contains(w.replicas(shard.Word(name).Shard), busy) {
			name += "a"
		}
		var relayed, refused, flagged atomic.Int64
		w.corrupt([]*device{busy}, countRelayed(&relayed))
		w.start()
		saved := w.publish(api.DefaultLimit)
		for range api.DefaultLimit {
			must(w.writer.Publish(w.ctx, api.Draft{Text: name}))
		}
		time.Sleep(due)

		var reading sync.WaitGroup
		reading.Go(func() {
			read := largestRead(shard.Word(name).Shard)
			read.Body.Limit, read.Body.Relaying = api.DefaultLimit, true // so that it is no crowd with relays of its own
			for i := range int(lasts / pause) {
				reading.Go(func() {
					ctx, cancel := context.WithTimeout(w.ctx, time.Second)
					defer cancel()
					if _, err := wire.ReadMethod.Call(ctx, crowd[i%len(crowd)].Client().Endpoint, busy.peer(), read); err != nil {
						refused.Add(1)
					}
				})
				time.Sleep(pause)
			}
		})
		throng(crowd, lasts/2, func(by *device) { w.pages(by, word, 1) })
		relayed.Store(0)
		throng(crowd, lasts/2-time.Second, func(by *device) {
			if found, partial := w.pages(by, word, 1); partial || !slices.Equal(found, saved) {
				flagged.Add(1)
			}
		})
		reading.Wait()
		if relayed.Load() > 2 || refused.Load()+flagged.Load() > 0 {
			w.Errorf("it relayed %d pages and refused %d of its own, and %d answers were not whole",
				relayed.Load(), refused.Load(), flagged.Load())
		}
	})
}
