package hostile

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// oweStrangers says that five peers who never existed are owed. A pool has no order that could give it away.
func oweStrangers() []trick {
	return []trick{on(wire.PollMethod, func(c pollCall) (wire.Polled, error) {
		polled, err := c.honest()
		var strangers lease.Set
		for i := range byte(ring.Replicas) {
			strangers = append(strangers, peerid.Peer{ID: peerid.ID{1 + i}, Addr: c.self.Addr})
		}
		for i := range polled.Stretches {
			h := &polled.Stretches[i].History
			h.Owed, h.DoubtUntil = []lease.Set{strangers.AsPool()}, time.Now().Add(lease.DoubtLasts).Unix()
		}
		return polled, err
	})}
}

// napsBesideADebtor has one voter owe strangers while others sleep for a minute, and wake some time apart.
type napsBesideADebtor struct {
	liar     int
	sleepers []int
	apart    time.Duration
}

func (c napsBesideADebtor) play(w *world) (saved []string) {
	near := w.from(wordShard().Position())
	w.corrupt(near[c.liar:][:1], oweStrangers())
	w.start()
	saved = w.publish(1)
	time.Sleep(due)
	for _, rank := range c.sleepers {
		near[rank].host.SetState(simnet.Asleep)
	}
	time.Sleep(time.Minute)
	for _, rank := range c.sleepers {
		near[rank].host.SetState(simnet.Awake)
		time.Sleep(c.apart)
	}
	time.Sleep(3 * time.Minute)
	return saved
}

func TestOneVoterCannotFlagARangeForADayAfterNaps(t *testing.T) {
	for _, c := range []napsBesideADebtor{
		{8, []int{0, 1, 2}, 0},
		{8, []int{0, 1, 2, 3}, 0},
		{4, []int{5, 6, 7, 8}, 0},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			simulate(t, 24, func(w *world) { w.expect(c.play(w)) })
		})
	}
}
