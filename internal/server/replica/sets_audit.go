package replica

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/ring"
)

// A peer that has been away may hold what a range has lost, whether or not it is still a holder there. So after a
// start or a break, and before it stops, it goes through its store. An entry is confirmed once a quorum of its
// replicas are whole or hold it, or it has been restored.

// checksAtOnce bounds the sets that an audit asks together.
const checksAtOnce = 16

// audit is safe for concurrent use.
type audit struct {
	r   *Replica
	due async.Signal
	// atStop begins it anew when the peer is about to stop.
	atStop sync.Once

	mu    sync.Mutex
	began time.Duration
	// todo is what has yet to be confirmed, and restored what needs no replica's word.
	todo, restored spans
	// endRestoring is set while records are being restored.
	endRestoring context.CancelFunc
}

func newAudit(r *Replica) *audit {
	a := &audit{r: r, due: async.NewSignal()}
	a.begin()
	return a
}

func (a *audit) begin() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.began, a.todo = a.r.Clock.Running(), spansOf(ring.Arc{}).minus(a.restored...)
	a.due.Raise()
}

// confirm takes some spans off the audit, and returns what is left and for how long it has been under way.
func (a *audit) confirm(done spans) (todo spans, age time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.todo = a.todo.minus(done...); len(a.todo) == 0 && a.endRestoring != nil {
		a.endRestoring()
	}
	return a.todo, a.r.Clock.Running() - a.began
}

func (a *audit) left() spans {
	todo, _ := a.confirm(nil)
	return todo
}

func (a *audit) hasRestored(lacking []span) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(spans{}.plus(lacking...).minus(a.restored...)) == 0
}

// run asks nobody while the peer catches up, since its partners' reports will settle most. Its passes grow rarer.
func (a *audit) run() {
	for pause := time.Duration(0); a.r.ctx.Err() == nil; {
		if pause == 0 {
			async.Await(a.r.ctx, a.due)
		} else {
			a.due.Wait(a.r.ctx, pause)
		}
		pause = firstPause
		if parts := a.narrow(); a.r.Health().Serving {
			pause = pauseAfter(a.check(a.r.ctx, parts))
		}
		if len(a.left()) == 0 {
			pause = 0
		}
	}
}

// narrow confirms what needs no asking, and returns the rest, cut at the members of the view.
func (a *audit) narrow() (parts []span) {
	todo, _ := a.confirm(a.r.reportedWhole())
	var empty spans
	for view := a.r.Overlay.View(); len(todo) > 0; {
		part := todo[0]
		switch first, found, err := a.r.firstEntry(part); {
		case err == nil && (!found || first > part.Lo):
			if found {
				part.Hi = first - 1
			}
			empty = append(empty, part)
		case view.Covers(part.Lo) && len(view.Members) > 0:
			part = a.r.upToMember(part, setAt(view, part.Lo))
			fallthrough
		default:
			parts = append(parts, part)
		}
		todo = todo.minus(part)
	}
	a.confirm(empty)
	return parts
}

// check asks the replicas of some parts for one round, and returns the audit's age.
func (a *audit) check(ctx context.Context, parts []span) time.Duration {
	ctx, cancel := a.r.forCheck(ctx)
	defer cancel()
	shown := make([]outcome, len(parts))
	var checks errgroup.Group
	checks.SetLimit(checksAtOnce)
	for _, i := range a.r.Rand.Perm(len(parts)) { // so that sets which are down keep no other from its turn
		checks.Go(func() error {
			shown[i] = a.r.newCheck(ctx).pass(spans{parts[i]})
			return nil
		})
	}
	_ = checks.Wait() // none fails
	var held, refused spans
	for i, o := range shown {
		held, refused = held.plus(o.held...), refused.plus(spans{parts[i]}.minus(o.held...).minus(o.pending...)...)
	}
	_, age := a.confirm(held)
	if len(refused) > 0 && age > mergeTime { // by then any roll call has come to this peer
		a.restore(refused)
	}
	return age
}

// restore begins to write records anew that replicas lack and will not copy, unless that is under way.
func (a *audit) restore(refused spans) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.endRestoring != nil {
		return
	}
	ctx, end := context.WithCancel(a.r.ctx)
	a.endRestoring = end
	a.r.workers.TryGo(func() {
		defer end()
		a.r.restore(ctx, refused)
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.endRestoring = nil; ctx.Err() == nil {
			a.todo, a.restored = a.todo.minus(refused...), a.restored.plus(refused...)
		}
	})
}

// beforeStop makes one pass, and returns what is left. What was confirmed before the stop may have been lost since.
func (a *audit) beforeStop(ctx context.Context) spans {
	a.atStop.Do(a.begin)
	a.check(ctx, a.narrow())
	return a.left()
}
