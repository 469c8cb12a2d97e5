package search

import (
	"context"
	"time"

	"github.com/murmur-search/murmur/internal/dht/standing"
)

const (
	// Deadline leaves a search time to put its answer together within 2 s.
	Deadline = 1750 * time.Millisecond
	// shallowDeadline is for a search that has no long list to read through.
	shallowDeadline = 1450 * time.Millisecond
	// In a network that is split or short of upload, work queues up. A search then ends strainMargin sooner, and so
	// does a scan without a sure page.
	strainMargin = 300 * time.Millisecond
	// A scan that has no sure page after stuckAfter, and stuckTrips round trips, gives up. Hardly any get one
	// later, and many are stuck when the network is in trouble, which is also when timers run late.
	stuckAfter = 1250 * time.Millisecond
	stuckTrips = 4
	// twoWaves is the late round trips in which shards can be looked up and read, and then more, if a packet is lost.
	twoWaves = 5
	// LastWaveReads is the least number of shards that are read at once for several terms, if no more can follow.
	LastWaveReads = 8
)

// giveUp is when work ends: at usual, or at strained if the network is strained then.
type giveUp struct {
	usual, strained time.Time
	isStrained      func() bool
	// slowness, if set, is how much a slow link puts usual off. It may first show in this search's own replies.
	slowness func() time.Duration
}

// searchEnd is the give-up time of a whole search.
func (r *Reader) searchEnd(usual time.Time) giveUp {
	return giveUp{usual: usual, strained: usual.Add(-strainMargin), isStrained: r.inTrouble}
}

// inTrouble also counts a split, since peers that recover from one are short of processor time.
func (r *Reader) inTrouble() bool {
	return r.Endpoint.Strained() || r.Overlay.Standing().Level == standing.Split
}

// isFar reports whether this peer's link leaves a search no time to spend on saving bytes.
// A member's round trips are that long only when the network is overloaded.
func (r *Reader) isFar(typical time.Duration) bool {
	return stuckTrips*typical > stuckAfter && !r.Overlay.IsMember()
}

// stuckAt is when a search that began at start gives up on a term of which it has no sure page.
func (r *Reader) stuckAt(start time.Time) giveUp {
	at := r.searchEnd(start.Add(shallowDeadline))
	at.usual = start.Add(stuckAfter)
	at.isStrained = func() bool { return r.inTrouble() && !r.isFar(r.Endpoint.TypicalRTT()) }
	at.slowness = func() time.Duration { return max(min(stuckTrips*r.Endpoint.TypicalRTT(), Deadline)-stuckAfter, 0) }
	return at
}

func (at giveUp) laterBy(d time.Duration) giveUp {
	at.usual, at.strained = at.usual.Add(d), at.strained.Add(d)
	return at
}

// timeLeft goes by the strain as it is now.
func (at giveUp) timeLeft() time.Duration {
	if at.isStrained() {
		return time.Until(at.strained)
	}
	if at.slowness != nil {
		return time.Until(at.usual) + at.slowness()
	}
	return time.Until(at.usual)
}

// bound judges the strain and the link only when the time comes, since a peer that has been idle, or has just
// started, learns of them from this search's own replies.
func (at giveUp) bound(ctx context.Context) (context.Context, context.CancelFunc) {
	latest := at.usual
	if at.slowness != nil {
		latest = latest.Add(Deadline - stuckAfter)
	}
	ctx, cancel := context.WithDeadline(ctx, latest)
	ctx, cut := context.WithCancelCause(ctx)
	var judge func()
	judge = func() {
		if left := at.timeLeft(); left <= 0 {
			cut(context.DeadlineExceeded)
		} else if ctx.Err() == nil {
			time.AfterFunc(left, judge)
		}
	}
	timer := time.AfterFunc(time.Until(earlier(at.strained, at.usual)), judge)
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}

// inTime returns the context of a member's search.
func (r *Reader) inTime(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	return r.searchEnd(time.Now().Add(limit)).bound(ctx)
}

// isLastWave reports whether the shards that a member's search reads now are the last for which there is surely time.
func (r *Reader) isLastWave(ctx context.Context) bool {
	end, limited := ctx.Deadline()
	return limited && r.searchEnd(end).timeLeft() < twoWaves*r.Endpoint.LateRTT()
}

// unlessStuck returns a context that ends at s.giveUp, if that is set and the scan has made no headway by then.
func (s *scan) unlessStuck(ctx context.Context) (context.Context, context.CancelFunc) {
	if s.giveUp.usual.IsZero() {
		return ctx, func() {}
	}
	stuck, release := s.giveUp.laterBy(graceOf(ctx)).bound(ctx)
	ctx, cancel := context.WithCancelCause(ctx)
	s.unstuck = context.AfterFunc(stuck, func() { cancel(context.Cause(stuck)) })
	return ctx, func() {
		cancel(nil)
		release()
	}
}
