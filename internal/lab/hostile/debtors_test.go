package hostile

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/proto/wire"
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
	napBesideLiars(t, func(w *world, near []*device, asleep *atomic.Bool) {
		gang := []*device{near[5], near[17], near[18]}
		w.corrupt(gang, predateTogether(asleep, gang, near[:ring.Replicas]), falseSummaries())
	})
}
