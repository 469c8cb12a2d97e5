package search

import (
	"context"
	"time"
)

const (
	// deadline leaves a search time to put its answer together within 2 s.
	deadline = 1750 * time.Millisecond
	// shallowDeadline is for a search that has no long list to read through.
	shallowDeadline = 1450 * time.Millisecond
	// In a network that is short of upload, work queues up. A search then ends strainMargin sooner, and so
	// does a scan without a sure page, however slow its link.
	strainMargin = 300 * time.Millisecond
	// A scan that has no sure page after stuckAfter, and stuckTrips round trips, gives up. Hardly any get one
	// later, and many are stuck when the network is in trouble, which is also when timers run late.
	stuckAfter = 1250 * time.Millisecond
	stuckTrips = 4
	// twoWaves is the late round trips in which shards can be looked up and read, and then more, if a packet is lost.
	twoWaves = 5
	// lastWaveReads is the least number of shards that are read at once for several terms, if no more can follow.
	lastWaveReads = 8
)

// inTime returns the context of a member's search.
func (r *Reader) inTime(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	ctx, cut := context.WithCancelCause(ctx)
	strained := r.cutIfStrained(time.Now().Add(limit-strainMargin), cut)
	return ctx, func() {
		strained.Stop()
		cancel()
	}
}

// cutIfStrained judges the strain only when the time comes, since a peer that has been idle, or has just
// started, learns of it from this search's own replies.
func (r *Reader) cutIfStrained(at time.Time, cut context.CancelCauseFunc) *time.Timer {
	return time.AfterFunc(time.Until(at), func() {
		if r.Endpoint.Strained() {
			cut(context.DeadlineExceeded)
		}
	})
}

// stuckAt is when a search that began at start gives up on a term of which it has no sure page.
func (r *Reader) stuckAt(start time.Time) time.Time {
	return start.Add(min(max(stuckAfter, stuckTrips*r.Endpoint.TypicalRTT()), shallowDeadline))
}

// isLastWave reports whether the shards that are read now are the last for which there is surely time.
func (r *Reader) isLastWave(ctx context.Context) bool {
	end, limited := ctx.Deadline()
	return limited && time.Until(end) < twoWaves*r.Endpoint.LateRTT()
}

// unlessStuck returns a context that ends at s.giveUp, if that is set and the scan has made no headway by then.
func (s *scan) unlessStuck(ctx context.Context) (context.Context, context.CancelFunc) {
	if s.giveUp.IsZero() {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	timers := []*time.Timer{time.AfterFunc(time.Until(s.giveUp), func() { cancel(context.DeadlineExceeded) })}
	if !s.began.IsZero() {
		timers = append(timers, s.cutIfStrained(s.began.Add(shallowDeadline-strainMargin), cancel))
	}
	unstuck := func() {
		for _, timer := range timers {
			timer.Stop()
		}
	}
	s.unstuck = unstuck
	return ctx, func() {
		unstuck()
		cancel(nil)
	}
}
