package search

import (
	"context"
	"time"

	"github.com/murmur-search/murmur/internal/quorum"
)

const (
	// deadline leaves a search time to put its answer together within 2 s.
	deadline = 1750 * time.Millisecond
	// strainedDeadline leaves more in a network that is short of upload, where work queues up.
	strainedDeadline = 1450 * time.Millisecond
	// A scan that has no sure page after stuckAfter, and stuckTrips round trips, gives up. Hardly any get one
	// later, and many are stuck when the network is in trouble, which is also when timers run late.
	stuckAfter = 1250 * time.Millisecond
	stuckTrips = 4
	// A search checks every checkEvery how late its timers are. Its answer will wait for the processor about lateWaits times.
	checkEvery = 250 * time.Millisecond
	lateWaits  = 5
)

// inTime returns the context of a member's search. It ends sooner on a device that is short of processor time.
func (r *Reader) inTime(ctx context.Context) (context.Context, context.CancelFunc) {
	limit := deadline
	if r.Endpoint.Strained() {
		limit = strainedDeadline
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	start := time.Now()
	go func() {
		for due := start.Add(checkEvery); quorum.Sleep(ctx, time.Until(due)); due = time.Now().Add(checkEvery) {
			if limit = min(limit, deadline-lateWaits*time.Since(due)); time.Since(start)+checkEvery > limit {
				quorum.Sleep(ctx, limit-time.Since(start))
				cancel()
			}
		}
	}()
	return ctx, cancel
}

// stuckAt is when a search that began at start gives up on a term of which it has no sure page.
func (r *Reader) stuckAt(start time.Time) time.Time {
	return start.Add(min(max(stuckAfter, stuckTrips*r.Endpoint.TypicalRTT()), strainedDeadline))
}

// unlessStuck returns a context that ends at s.giveUp, if that is set and the scan has made no headway by then.
func (s *scan) unlessStuck(ctx context.Context) (context.Context, context.CancelFunc) {
	if s.giveUp.IsZero() {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	s.stuck = time.AfterFunc(time.Until(s.giveUp), func() { cancel(context.DeadlineExceeded) })
	return ctx, func() {
		s.stuck.Stop()
		cancel(nil)
	}
}
