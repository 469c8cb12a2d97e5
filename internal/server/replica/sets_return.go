package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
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
		began := r.Clock.Running()
		r.visits.unplaced.Store(new(spansOf(ring.Arc{})))
		wentOnAlone, side := r.visits.wentOnAlone.Load(), r.Overlay.Standing().StartedOver
		if wentOnAlone {
			if r.keepReturn(fromOwnSide); !r.restoreAll(began) {
				continue
			}
			r.visits.wentOnAlone.Store(false)
			r.discardAlibis(side)
		}
		if r.keepReturn(fromAway); r.bringAll(began, wentOnAlone) {
			r.visits.unplaced.Store(nil)
			r.discardAlibis(side)
			// If this fails, the next start makes one more tour.
			_ = r.Store.Update(func(w store.Writer) error { return w.Delete(store.Meta, []byte(metakey.Returned)) })
		}
	}
}

// keepReturn lets the work outlast a restart. If that fails, the sweep still brings whatever it would drop.
func (r *Replica) keepReturn(note []byte) {
	_ = r.Store.Update(func(w store.Writer) error { return w.Put(store.Meta, []byte(metakey.Returned), note) })
}

// restoreAll goes on until all that replicas have refused is restored, however long that takes.
// Its tours tell them meanwhile which shards to flag.
func (r *Replica) restoreAll(began time.Duration) bool {
	var restoring sync.WaitGroup
	defer restoring.Wait()
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	restored := async.NewSignal()
	t, all, begun := r.newTour(), spansOf(ring.Arc{}), false
	children := r.children()
	var lost []shard.Shard
	var homes []ring.Position
	done := r.repeatPasses(began, restored, func(merged bool) bool {
		shown := t.pass(all)
		if len(shown.pending) == 0 || begun {
			t = r.newTour()
		}
		if merged && !begun {
			children = r.children()
		}
		if !begun {
			lost = r.lostAmong(ctx, children)
		}
		for _, child := range lost {
			if !slices.Contains(homes, child.Home) {
				homes = append(homes, child.Home)
			}
		}
		unplaced := all.minus(shown.held...).plus(spansOfShards(lost)...)
		r.visits.unplaced.Store(new(unplaced.minus(shown.shared...)))
		if r.tellHomes(homes, true); merged && !begun {
			begun = true
			restoring.Go(func() {
				r.restore(ctx, unplaced)
				restored.Raise()
			})
		}
		return false
	})
	if done {
		r.tellHomes(homes, false)
	}
	return done
}

// bringAll goes on until quorums hold all that this peer does, or they would no longer take it.
// It restores what they refuse, unless that has just been done. Ranges that lost this peer have a mark meanwhile.
func (r *Replica) bringAll(began time.Duration, restored bool) bool {
	var restoring sync.WaitGroup
	defer restoring.Wait()
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	t, todo := r.newTour(), spansOf(ring.Arc{})
	// unrestored is where it has yet to begin, and underWay where it has.
	var unrestored, underWay spans
	if !restored {
		unrestored = todo
	}
	walked, ended := restored, async.NewSignal()
	for {
		last := false
		goesOn := r.repeatPasses(began, ended, func(merged bool) bool {
			shown := t.pass(todo)
			if merged {
				todo, unrestored = todo.minus(shown.held...), unrestored.minus(shown.held...)
			}
			if merged && len(underWay) == 0 {
				underWay, unrestored = unrestored.minus(shown.pending...), unrestored.within(shown.pending)
				if !walked && len(shown.pending) == 0 {
					underWay = underWay.plus(spansOfShards(r.lostAmong(ctx, r.children()))...)
					walked = true
				}
				if lost := underWay; len(lost) > 0 {
					restoring.Go(func() {
						r.restore(ctx, lost)
						ended.Raise()
					})
				}
			}
			if merged && len(shown.pending) == 0 {
				t = r.newTour() // others may yet bear out what was refused
			}
			r.visits.unplaced.Store(new(unrestored.minus(shown.held...).plus(underWay...).minus(shown.shared...)))
			last = merged && len(underWay) == 0 && (len(todo) == 0 || r.Clock.Running()-began > standing.LostAfter)
			return last
		})
		if last || !goesOn {
			return goesOn
		}
		underWay = nil
	}
}

// repeatPasses makes them ever more seldom, until one is the last or done is raised. It reports false if it is
// cut short by the replica's end or by another return.
func (r *Replica) repeatPasses(began time.Duration, done async.Signal, pass func(merged bool) (last bool)) bool {
	for len(r.visits.returned) == 0 {
		since := r.Clock.Running() - began
		if pass(since > mergeTime) {
			return len(r.visits.returned) == 0
		}
		if since <= mergeTime {
			r.forgetLanes()
		}
		select {
		case <-r.ctx.Done():
			return false
		case <-done:
			return r.ctx.Err() == nil && len(r.visits.returned) == 0
		case <-r.visits.returned:
			r.visits.returned.Raise()
		case <-time.After(min(max(since/16, firstPause), sweepEvery)):
		}
	}
	return false
}
