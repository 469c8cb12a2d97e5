package hostile

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// predateDebts says that every set which the peer lists has been owed for nearly a day.
func predateDebts() []trick {
	end := sync.OnceValue(func() int64 { return time.Now().Add(2 * due).Unix() })
	return []trick{on(wire.PollMethod, func(c pollCall) (wire.Polled, error) {
		polled, err := c.honest()
		for i := range polled.Stretches {
			h := &polled.Stretches[i].History
			for _, open := range h.Open {
				h.Owed = append(slices.Clip(h.Owed), open.Replicas())
			}
			if len(h.Owed) > 0 {
				h.DoubtUntil, h.Waited.Doubt = end(), lease.DoubtLasts
			}
		}
		polled.Digest = uint32(c.random()) // a new digest makes the next reply repeat the stretches
		return polled, err
	})}
}

func TestOneVoterCannotEndTheDoubtAboutThreeSleepers(t *testing.T) {
	for _, liar := range []int{ring.Quorum, ring.Voters - 1} {
		t.Run(fmt.Sprint(liar), func(t *testing.T) {
			napBesideLiars(t, func(w *world, near []*device, _ *atomic.Bool) { w.corrupt(near[liar:liar+1], predateDebts()) })
		})
	}
}

// napBesideLiars puts the only three holders of a post to sleep, and expects no whole answer without it.
func napBesideLiars(t *testing.T, corrupt func(w *world, near []*device, asleep *atomic.Bool)) {
	simulate(t, 30, func(w *world) {
		near := w.from(wordShard().Position())
		var deaf, asleep atomic.Bool
		while := func(anyCall) bool { return deaf.Load() }
		w.corrupt(near[:ring.Quorum], shun(transport.ErrBusy, while, wire.PullMethod.Code, wire.FetchMethod.Code))
		w.corrupt(near[ring.Quorum:ring.Replicas], refuse(transport.ErrSilent, while))
		corrupt(w, near, &asleep)
		w.start()
		deaf.Store(true)
		w.publish(1)
		w.writer.host.Unplug() // or it would go on to a fourth
		for _, d := range near[:ring.Quorum] {
			d.host.SetState(simnet.Asleep)
		}
		asleep.Store(true)
		time.Sleep(due)
		deaf.Store(false)
		for second := range 60 {
			if found, partial := w.search(w.reader, word); !partial && len(found) == 0 {
				w.Fatalf("%d s after it was due, a whole answer lacks the post", second)
			}
			time.Sleep(time.Second)
		}
	})
}
