package search

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/proto/quorum"
)

// A read that owes nobody an answer in 2 s must get on over any link. So it has grace, which is time beyond a
// search's, and it asks for less after a page that did not arrive.

// stride is how much such a reader asks for at once. The zero value is a full page.
type stride struct{ less int }

func (s stride) size() int { return api.MaxLimit - s.less }

func (s stride) shorter() stride { return stride{api.MaxLimit - max(s.size()/4, 1)} }

// grace is one more search's time for each halving of the page.
func (s stride) grace() time.Duration {
	return time.Duration(float64(Deadline) * math.Log2(api.MaxLimit/float64(s.size())))
}

// after returns the stride that follows a read, on a link whose round trips earn linkGrace.
func (s stride) after(f finding, took, linkGrace time.Duration) stride {
	size := s.size()
	answered := f.relayed || // contacts have named relays
		slices.ContainsFunc(f.shards, func(a api.ShardAnswer) bool { return len(a.Responders) > 0 })
	switch {
	case f.sure() && took < (Deadline+linkGrace)/2:
		size = min(2*size, api.MaxLimit)
	case !f.sure() && answered && took >= stuckAfter: // a shorter page is no cure for silence, or for doubt
		return s.shorter()
	}
	return stride{api.MaxLimit - size}
}

// LinkGrace gives a read of a home and a child as many round trips on a slow link as on a quick one.
func (r *Reader) LinkGrace() time.Duration {
	return 2 * max(0, stuckTrips*r.Endpoint.TypicalRTT()-stuckAfter)
}

type graceKey struct{}

// patiently is inTime for such a read.
func (r *Reader) patiently(ctx context.Context, s stride) (context.Context, context.CancelFunc) {
	return r.withGrace(ctx, r.LinkGrace()+s.grace())
}

func (r *Reader) withGrace(ctx context.Context, grace time.Duration) (context.Context, context.CancelFunc) {
	return r.inTime(context.WithValue(ctx, graceKey{}, grace), Deadline+grace)
}

// persevere looks again with ever more time while shards answer and yet the search gets nowhere. The requests to many
// lanes can take longer to leave a thin link than a search lasts, and no page counts before the last has come.
func (r *Reader) persevere(
	ctx context.Context, f finding, took time.Duration, find func(context.Context) finding,
) finding {
	for s := (stride{}); !f.progressed && s.after(f, took, 0).size() < s.size(); {
		s = s.shorter()
		within, cancel := r.patiently(ctx, s)
		began := time.Now()
		f = find(within)
		took = time.Since(began)
		cancel()
	}
	return f
}

func graceOf(ctx context.Context) time.Duration {
	grace, _ := ctx.Value(graceKey{}).(time.Duration)
	return grace
}

// unhurried is the link as a read with grace sees it. To ask others for a page that is on its way would only slow that.
func unhurried(ctx context.Context, link quorum.Link) quorum.Link {
	if grace := graceOf(ctx); grace > 0 {
		link.Typical, link.Late, link.Thin = link.Typical+grace/2, link.Late+grace/2, true
	}
	return link
}
