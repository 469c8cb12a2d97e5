package replica

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/async"
	"github.com/murmur-search/murmur/internal/metakey"
	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/standing"
	"github.com/murmur-search/murmur/internal/store"
)

// After a day nobody waits for a peer, so nobody would copy from it unless it is a replica again. A peer
// that is back from that long, or whose side has gone on alone, therefore brings its copies to their replicas.

const (
	// mergeTime is how long two sides' tables may take to merge. Until then a set that has all may be only our side's.
	mergeTime = 2 * time.Minute
	// firstPause is the least time between two passes of a tour.
	firstPause = time.Second
)

// The values of metakey.Returned.
var fromAway, fromOwnSide = []byte{1}, []byte{2}

// noteReturn looks for signs that this peer meets others who stopped waiting for it.
func (l *leasing) noteReturn(stands standing.Report, broken, renamed bool) {
	returned := l.sureAt > 1 && stands.WholeAt-l.sureAt >= int64(standing.LongAway/time.Second)
	if stands.StartedOver != 0 && renamed {
		// One that came to its side as a borrower remembers nobody as lost, but a small side sees the view fill.
		met := len(l.near) + quorum.Count(l.near, func(m overlay.Member) bool {
			_, lost := l.Overlay.Lost(m.ID)
			return lost
		})
		returned, l.met = returned || met > l.met, met
	}
	if returned || l.startedOver != 0 && (broken || stands.StartedOver == 0) {
		if l.seatedOnSide {
			l.visits.wentOnAlone.Store(true)
		}
		l.visits.returned.Raise()
	}
	l.noteSide(stands)
}

func (l *leasing) noteSide(stands standing.Report) {
	l.startedOver = stands.StartedOver
	l.seatedOnSide = l.startedOver != 0 && (l.seatedOnSide || stands.Enrolled != 0)
}

func (r *Replica) bringAfterReturns() {
	_ = r.Store.View(func(tx store.Reader) error { // a store that has failed has nothing to bring
		if note := tx.Get(store.Meta, []byte(metakey.Returned)); note != nil {
			r.visits.wentOnAlone.CompareAndSwap(false, slices.Equal(note, fromOwnSide))
			r.visits.returned.Raise()
		}
		return nil
	})
	for {
		if !async.Await(r.ctx, r.visits.returned) {
			return
		}
		note := fromAway
		if r.visits.wentOnAlone.Load() {
			note = fromOwnSide
		}
		// If either update fails, the sweep still brings whatever it would drop.
		_ = r.Store.Update(func(w store.Writer) error { return w.Put(store.Meta, []byte(metakey.Returned), note) })
		if r.bringAll() {
			r.visits.wentOnAlone.Store(false)
			_ = r.Store.Update(func(w store.Writer) error { return w.Delete(store.Meta, []byte(metakey.Returned)) })
		}
	}
}

// bringAll goes on until quorums hold all that this peer does, or they would no longer take it. It
// reports false if it is cut short by the replica's end or by another return.
func (r *Replica) bringAll() bool {
	began, t, todo := r.Clock.Running(), r.newTour(), spansOf(ring.Arc{})
	var restoring sync.WaitGroup
	defer restoring.Wait()
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	toRestore := r.visits.wentOnAlone.Load()
	var restored atomic.Bool
	restored.Store(!toRestore)
	for len(r.visits.returned) == 0 {
		since, shown := r.Clock.Running()-began, t.pass(todo)
		if since <= mergeTime {
			r.forgetLanes()
		} else {
			if todo = todo.minus(shown.held...); len(todo) == 0 && restored.Load() || since > standing.LostAfter {
				return true
			}
			if refused := todo; toRestore {
				toRestore = false
				restoring.Go(func() {
					r.restore(ctx, refused)
					restored.Store(true)
				})
			}
			if len(shown.pending) == 0 {
				t = r.newTour() // others may yet bear out what was refused
			}
		}
		select {
		case <-r.ctx.Done():
			return false
		case <-r.visits.returned:
			r.visits.returned.Raise()
		case <-time.After(min(max(since/16, firstPause), sweepEvery)):
		}
	}
	return false
}
