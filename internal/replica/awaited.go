package replica

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/wire"
)

// awaited is where members that are restoring have shown entries which this replica lacks.
// It is safe for concurrent use.
type awaited struct {
	mu sync.Mutex
	by map[peerid.ID]promise
}

// promise is what one member has yet to restore. It lapses only if the member stops visiting.
type promise struct {
	gaps  spans
	heard time.Time
}

// hear takes in whether a visitor is restoring.
func (a *awaited) hear(from peerid.ID, restoring bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if restoring {
		a.by[from] = promise{a.by[from].gaps, time.Now()}
	} else {
		delete(a.by, from)
	}
}

// compared takes in where a span of a visitor's has more than ours.
func (a *awaited) compared(from peerid.ID, s span, lacking spans) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if p, restoring := a.by[from]; restoring {
		if p.gaps = p.gaps.minus(s).plus(lacking...); len(p.gaps) > maxVisitsPerPeer*wire.MaxLacking {
			p.gaps = spansOf(ring.Arc{})
		}
		a.by[from] = p
	}
}

// at reports whether as many members as save a write are restoring a position. Fewer could flag any shard at will.
func (a *awaited) at(position ring.Position) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.by, func(_ peerid.ID, p promise) bool { return time.Since(p.heard) > gapsKept })
	restorers := 0
	for _, p := range a.by {
		if p.gaps.overlaps(span{Lo: position, Hi: position}) {
			restorers++
		}
	}
	return restorers >= ring.Quorum
}

// lists reports whether a caller is a member in this peer's table.
func (r *Replica) lists(caller peerid.Peer) bool {
	view, at := r.Overlay.View(), r.Rules.Position(r.Overlay.Caller(caller))
	isCaller := func(m overlay.Member) bool { return m.ID == caller.ID }
	return view.Covers(at) && slices.ContainsFunc(view.Successors(at, ring.Replicas), isCaller)
}
