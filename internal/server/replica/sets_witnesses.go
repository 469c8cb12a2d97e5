package replica

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A stored record shows no admission, so a replica takes one from returning members only if as many as save a write
// have shown a gap in its shard. It flags its answers while it copies.

const (
	// gapsKept outlasts the pause between a member's visits.
	gapsKept = 3 * sweepEvery
	// maxGaps bounds the spans that are kept of one member.
	maxGaps = maxVisitsPerPeer * wire.MaxLacking
)

// witness is a returning member that has shown records which this replica lacked.
type witness struct {
	// voices are the places for which it speaks: its own, and those of its alibis' signers.
	voices []ring.Position
	// gaps is where it has shown any. uncopied is the part of that whose copying was cut short.
	gaps, uncopied spans
	heard          time.Time
}

// witnesses is safe for concurrent use.
type witnesses struct {
	mu sync.Mutex
	by map[peerid.ID]witness
	// copying are the spans to which records are being copied.
	copying []span
	// copied is where that has been done since restoreCopied last looked, and newlyCopied wakes that.
	copied      spans
	newlyCopied async.Signal
	// flagged is the union of those, and of all that is uncopied.
	flagged atomic.Pointer[spans]
}

// change makes one under the lock, and forgets the members that have stopped visiting.
func (ws *witnesses) change(do func()) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	maps.DeleteFunc(ws.by, func(_ peerid.ID, w witness) bool { return time.Since(w.heard) >= gapsKept })
	do()
	flagged := spans{}.plus(ws.copying...)
	for _, w := range ws.by {
		flagged = flagged.plus(w.uncopied...)
	}
	ws.flagged.Store(&flagged)
}

func (ws *witnesses) forgetSilent() { ws.change(func() {}) }

// show notes that a member has records in some spans which this replica lacks.
func (ws *witnesses) show(member peerid.ID, voices []ring.Position, gaps ...span) {
	ws.change(func() {
		w := ws.by[member]
		if w.voices, w.gaps, w.heard = voices, w.gaps.plus(gaps...), time.Now(); len(w.gaps) > maxGaps {
			w.gaps = spansOf(ring.Arc{})
		}
		ws.by[member] = w
	})
}

// agreeOn reports whether a quorum of places speak for a gap in a span. Keys that have had one place count once.
func (ws *witnesses) agreeOn(gap span) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	var voices []ring.Position
	for _, w := range ws.by {
		if w.gaps.overlaps(gap) {
			voices = append(voices, w.voices...)
		}
	}
	slices.Sort(voices)
	return len(slices.Compact(voices)) >= ring.Quorum
}

// compared follows the end of a comparison with a member. One that failed while it copied leaves its gaps flagged.
func (ws *witnesses) compared(member peerid.ID, s span, copied spans, failed bool) {
	ws.change(func() {
		if len(copied) > 0 {
			ws.copied = ws.copied.plus(copied...)
			ws.newlyCopied.Raise()
		}
		w, known := ws.by[member]
		switch {
		case !known:
			return
		case !failed:
			w.uncopied = w.uncopied.minus(s)
		case len(copied) > 0:
			w.uncopied, w.heard = w.uncopied.plus(w.gaps.within(spans{s})...), time.Now()
		}
		ws.by[member] = w
	})
}

// flag makes a span's answers partial until unflag is called.
func (ws *witnesses) flag(s span) (unflag func()) {
	ws.change(func() { ws.copying = append(ws.copying, s) })
	return func() {
		ws.change(func() {
			i := slices.Index(ws.copying, s)
			ws.copying = slices.Delete(ws.copying, i, i+1)
		})
	}
}

func (ws *witnesses) flags(p ring.Position) bool {
	flagged := ws.flagged.Load()
	return flagged != nil && flagged.overlaps(span{Lo: p, Hi: p})
}
