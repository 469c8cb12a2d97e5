package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/quorum"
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
		met := len(l.near) + quorum.Count(l.near, func(m overlay.Member) bool { return l.Overlay.Lost(m.ID) })
		returned, l.met = returned || met > l.met, met
	}
	if returned || l.startedOver != 0 && (broken || stands.StartedOver == 0) {
		if l.seatedOnSide {
			l.visits.wentOnAlone.Store(true)
		}
		l.visits.returned.Raise()
	}
	if stands.StartedOver != 0 && (renamed || stands.StartedOver != l.startedOver) {
		l.visits.sideChanged.Raise()
	}
	if broken {
		l.audit.begin()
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
		r.seeToReturn()
	}
}

// seeToReturn reports false if it is cut short by the replica's end, or by another return.
func (r *Replica) seeToReturn() bool {
	wentOnAlone, side, note := r.visits.wentOnAlone.Load(), r.Overlay.Standing().StartedOver, fromAway
	if wentOnAlone {
		note = fromOwnSide
	}
	r.visits.unplaced.Store(new(spansOf(ring.Arc{})))
	if r.keepReturn(note); !r.bringAll(wentOnAlone) {
		return false
	}
	r.visits.wentOnAlone.Store(false)
	r.visits.unplaced.Store(nil)
	r.discardAlibis(side)
	// If this fails, the next start makes one more tour.
	_ = r.Store.Update(func(w store.Writer) error { return w.Delete(store.Meta, []byte(metakey.Returned)) })
	return true
}

// keepReturn lets the work outlast a restart. If that fails, the sweep still brings whatever it would drop.
func (r *Replica) keepReturn(note []byte) {
	_ = r.Store.Update(func(w store.Writer) error { return w.Put(store.Meta, []byte(metakey.Returned), note) })
}

// bringAll goes on until quorums hold all that this peer does, and restores what they refuse. Its passes grow rarer.
// A side that went on alone has no mark to cover what it saved, so its members repeat their visits while tables merge.
func (r *Replica) bringAll(wentOnAlone bool) (done bool) {
	var restoring sync.WaitGroup
	defer restoring.Wait()
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	began, t, todo := r.Clock.Running(), r.newTour(true), spansOf(ring.Arc{})
	children, restored := r.children(), make(chan spans, 1)
	var lost, underWay spans
	for merged := false; r.ctx.Err() == nil && len(r.visits.returned) == 0; {
		since := r.Clock.Running() - began
		if !merged {
			r.forgetLanes()
			if merged = since > mergeTime; merged {
				children = r.children()
			}
			if merged || wentOnAlone {
				lost = lost.plus(r.refileLostChildren(children)...)
			}
		}
		shown := t.pass(todo)
		if len(shown.pending) == 0 && (merged || wentOnAlone) {
			t = r.newTour(true) // others may yet bear out what was refused
		}
		left := todo.minus(shown.held...).plus(lost...)
		if r.visits.unplaced.Store(new(left.minus(shown.shared...))); merged {
			if todo = left; len(todo) == 0 {
				return len(r.visits.returned) == 0
			}
			if refused := todo.minus(shown.pending...); len(underWay) == 0 && len(refused) > 0 {
				underWay = refused
				restoring.Go(func() {
					r.restore(ctx, refused)
					restored <- refused
				})
			}
		}
		select {
		case <-r.ctx.Done():
		case written := <-restored:
			todo, lost, underWay = todo.minus(written...), lost.minus(written...), nil
		case <-r.visits.returned:
			r.visits.returned.Raise()
		case <-time.After(pauseAfter(since)):
		}
	}
	return false
}
