package hostile

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Five liars hold a home, and ignore questions about it. Two of them put a fellow on trial
// over a write to one of its lanes.
func TestASilentHomeConvictsNoHonestReplicaOfALane(t *testing.T) {
	simulate(t, 20, func(w *world) {
		around := w.from(wordShard().Position())
		at, lane := time.Now(), shard.Shard{}
		for !lane.IsLane() || w.replicas(lane)[0] != around[3] {
			at = at.Add(-5 * time.Minute)
			order := posting.OrderAt(at)
			lane = wordShard().Child(shard.Lanes(order, 4), order)
		}
		var admitted atomic.Pointer[wire.Write]
		keepWrite := func(c writeCall) (wire.Reply[wire.Written], error) {
			if write := c.request.Body; write.Shard == wordShard() {
				admitted.Store(&write)
			}
			return c.honest()
		}
		ignore := func(readCall) (wire.Reply[wire.Page], error) { return wire.Reply[wire.Page]{}, transport.ErrSilent }
		w.corrupt(around[:5], []trick{on(wire.WriteMethod, keepWrite), on(wire.ReadMethod, ignore)})
		w.start()
		w.saveAt(at, word)

		var set lease.Set
		for _, d := range w.replicas(lane) {
			set = append(set, d.peer())
		}
		request := wire.Request[wire.Write]{Named: set.Name(), Body: *admitted.Load()}
		request.Body.Shard = lane
		stored := must(cbor.Marshal(wire.Reply[wire.Written]{Serving: true, Body: wire.Written{Outcome: wire.Stored}}))
		s := wire.Summons{
			Replica: set[4], Code: wire.WriteMethod.Code, Request: must(cbor.Marshal(request)),
			Precedent: &wire.Precedent{Set: set},
		}
		for n, liar := range around[3:5] {
			signature := liar.agent.signed(&s, stored).Signature
			s.Precedent.Fellows[n] = wire.Testimony{From: set[n].ID, Reply: stored, Signature: signature}
		}
		var trials sync.WaitGroup
		var guilty atomic.Int64
		for _, juror := range around[8:16] {
			trials.Go(func() {
				if finding, _ := wire.TryMethod.Call(w.ctx, around[3].Client().Endpoint, juror.peer(), s); finding.Vote != nil {
					guilty.Add(1)
				}
			})
		}
		if trials.Wait(); guilty.Load() > 0 {
			w.Errorf("%d of 8 honest jurors find an honest replica guilty", guilty.Load())
		}
	})
}
