package hostile

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/lease"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// predateTogether lists a gang as an open set, which has a fellow poll all of it. Each then names the fellow's set,
// and says that the lost replicas have been owed for nearly a day.
func predateTogether(armed *atomic.Bool, gang, lost []*device) []trick {
	setOf := func(devices []*device) (set lease.Set) {
		for _, d := range devices {
			set = append(set, d.peer())
		}
		return set
	}
	end := sync.OnceValue(func() int64 { return time.Now().Add(4 * due).Unix() })
	return []trick{on(wire.PollMethod, func(c pollCall) (wire.Polled, error) {
		polled, err := c.honest()
		if !armed.Load() {
			return polled, err
		}
		theirs, _ := ask(c.ctx, c.agent, wire.PollMethod, c.from, wire.Poll{Arc: c.request.Arc})
		h := lease.Founded(nil).History
		h.Open, h.Owed = []lease.Set{setOf(gang)}, []lease.Set{setOf(lost)}
		h.DoubtUntil, h.Waited.Doubt = end(), lease.DoubtLasts
		polled.Stretches, polled.Digest = nil, uint32(c.random())
		for _, s := range theirs.Stretches {
			polled.Stretches = append(polled.Stretches, wire.Stretch{Span: s.Span, Named: s.Named, History: h})
		}
		return polled, err
	})}
}

// The accomplices lie far from the range.
func TestAVoterAndTwoStrangersCannotEndTheDoubtAboutThreeSleepers(t *testing.T) {
	simulate(t, 30, func(w *world) {
		near := w.from(wordShard().Position())
		var deaf, armed atomic.Bool
		while, gang := func(anyCall) bool { return deaf.Load() }, []*device{near[5], near[17], near[18]}
		w.corrupt(near[:ring.Quorum], shun(transport.ErrBusy, while, wire.PullMethod.Code, wire.FetchMethod.Code))
		w.corrupt(near[ring.Quorum:ring.Replicas], refuse(transport.ErrSilent, while))
		w.corrupt(gang, predateTogether(&armed, gang, near[:ring.Replicas]), falseSummaries())
		w.start()
		deaf.Store(true)
		w.publish(1)
		w.writer.host.Unplug() // or it would go on to a fourth
		for _, d := range near[:ring.Quorum] {
			d.host.SetState(simnet.Asleep)
		}
		armed.Store(true)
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
