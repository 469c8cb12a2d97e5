package hostile

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A lane whose set was lost answers no fold while it is in doubt, and then saves posts again.
func TestAFoldLapsesBeforeALanesDoubtUnlessTheLanesConfirmIt(t *testing.T) {
	for name, confirm := range map[string]bool{"confirmed": true, "unconfirmed": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 12, func(w *world) {
				var ahead, laneReads atomic.Int64
				for _, d := range w.all {
					d.wall = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
				}
				w.countLaneReads(&laneReads)
				w.corrupt(w.members, []trick{on(wire.FoldMethod, func(c foldCall) (wire.Reply[wire.Tail], error) {
					if ahead.Load() > 0 && !confirm {
						return wire.Reply[wire.Tail]{}, nil
					}
					return c.honest()
				})})
				saved := w.plantLanes(time.Now().Add(-time.Hour), []spell{{2, 30, 20 * time.Millisecond}})
				w.start()
				time.Sleep(foldedIn)
				if w.expect(saved); laneReads.Load() > 0 {
					w.Fatal("the lanes were not folded")
				}

				ahead.Store(int64(lease.DoubtLasts - time.Hour))
				time.Sleep(15 * time.Minute) // for each holder's next sweep
				if w.expect(saved); confirm != (laneReads.Load() == 0) {
					w.Errorf("lanes were read %d times", laneReads.Load())
				}
			})
		})
	}
}
