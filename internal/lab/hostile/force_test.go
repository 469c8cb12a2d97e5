package hostile

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// offerOnceSet offers neighbours an invention for the word's shard, from the moment that begun is set.
func offerOnceSet(begun *atomic.Bool, kind invention) []trick {
	return peddle(func(*agent, ring.Arc) (wares []wire.Stocked) {
		if begun.Load() {
			for _, h := range kind.make() {
				wares = append(wares, stocked(shard.Entry{Shard: wordShard(), Handover: h}))
			}
		}
		return wares
	})
}

// While the third is away, the honest two can get no lease without the inventors' reports.
func TestTwoInventorsForceNothingWhileAThirdReplicaIsAway(t *testing.T) {
	for _, kind := range inventions() {
		t.Run(kind.name, func(t *testing.T) {
			simulate(t, 12, func(w *world) {
				var begun atomic.Bool
				replicas := w.replicas(wordShard())
				w.corrupt(replicas[:2], offerOnceSet(&begun, kind))
				w.start()
				saved := w.publish(3)
				time.Sleep(due)
				begun.Store(true)
				w.check(replicas[2].Close())
				time.Sleep(due)
				w.restart(replicas[2])
				time.Sleep(2 * due)
				w.expectStored(saved)
				w.expect(saved)
			})
		})
	}
}

// A replica in need polls the peers that its fellows list in their histories, wherever those are.
func TestOneReplicaCannotHaveStrangersSecondItsInvention(t *testing.T) {
	simulate(t, 24, func(w *world) {
		var begun atomic.Bool
		members := w.from(wordShard().Position())
		listed := lease.Set{members[0].peer(), members[12].peer(), members[13].peer()}
		w.corrupt([]*device{members[0], members[12], members[13]}, offerOnceSet(&begun, inventions()[0]))
		w.corrupt(members[:1], []trick{on(wire.PollMethod, func(c pollCall) (wire.Polled, error) {
			polled, err := c.honest()
			for i := range polled.Stretches {
				polled.Stretches[i].History.Open = []lease.Set{listed}
			}
			return polled, err
		})})
		w.start()
		saved := w.publish(3)
		begun.Store(true)
		w.check(members[4].Close())
		w.members = slices.DeleteFunc(w.members, func(d *device) bool { return d == members[4] })
		time.Sleep(4 * due)
		w.expectStored(saved)
	})
}

// The two that lack the hand-over never copy it, since nothing in the shard bears it out.
func TestAHandoverThatWasForcedOnOneReplicaHidesNothing(t *testing.T) {
	simulate(t, 12, func(w *world) {
		replicas := w.replicas(wordShard())
		w.corrupt(replicas[:2], echoHandovers())
		w.plant(replicas, shard.Entry{Shard: wordShard(), Handover: shard.Handover{Range: shard.RangeAt(0, 64)}})
		w.plant(replicas[2:3], shard.Entry{Shard: wordShard(), Handover: shard.Handover{Range: shard.RangeAt(posting.OrderAt(time.Now()), 20)}})
		w.start()
		w.search(w.reader, word)
		time.Sleep(2 * time.Second)
		// The three that redirect are the first to answer the writer.
		time.AfterFunc(time.Second/2, w.net.Cut(addresses(w.writer), addresses(replicas[3:]...)))
		receipt, err := w.writer.Publish(w.ctx, api.Draft{Text: word})
		if err != nil || receipt.State != api.Saved {
			w.Fatalf("the post is %q: %v", receipt.State, err)
		}
		time.Sleep(3 * due)
		w.net.Cut(addresses(w.reader), addresses(replicas[2]))
		w.expect([]string{receipt.ID})
	})
}

// Two crashes leave the range without a lease but by the inventors' reports, and have the third inventor polled.
func TestTwoInventorsAndAnAccompliceThatIsNoHolderForceNothing(t *testing.T) {
	simulate(t, 24, func(w *world) {
		var begun atomic.Bool
		members := w.from(wordShard().Position())
		listed := lease.Set{members[0].peer(), members[1].peer(), members[12].peer()}
		w.corrupt([]*device{members[0], members[1], members[12]}, offerOnceSet(&begun, inventions()[0]))
		w.corrupt(members[:1], []trick{on(wire.PollMethod, func(c pollCall) (wire.Polled, error) {
			polled, err := c.honest()
			for i := 0; i < len(polled.Stretches) && begun.Load(); i++ {
				polled.Stretches[i].History.Open = []lease.Set{listed}
			}
			return polled, err
		})})
		w.start()
		w.publish(3)
		begun.Store(true)
		members[2].host.Unplug()
		members[3].host.Unplug()
		time.Sleep(6 * due)
		if invented := w.handoversOn(members[4]); invented > 0 {
			w.Errorf("an honest replica has %d invented hand-overs", invented)
		}
	})
}
