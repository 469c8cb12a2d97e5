package search

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/client/meter"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// A member searches among the same authors again and again, so the routes to their shards are remembered.
// An old route is as safe as a contact's old table: a peer that is no longer a replica has no lease.

const (
	// followedKept is the authors of one search.
	followedKept = 1000
	// followedFor bounds how long contacts who lied, and were believed, go on being so.
	followedFor = 5 * time.Minute
	// authorsAtOnce bounds the reads of all such searches together, live ones too. They are four seconds of a default
	// upload. More would only wait for it, and take the processor from the answers when they are called off.
	authorsAtOnce = 4 * partsAtOnce
)

// rememberedRoutes led to a whole page of an author's shard.
type rememberedRoutes struct {
	routes []overlay.Route
	at     time.Time
}

// scanAuthor runs a scan of an author's shard on the routes that served last time. If there are none, or not even
// their standbys answer, it runs one on a new lookup.
func (r *Reader) scanAuthor(ctx context.Context, home ring.Position, newScan func() *scan) (*pool, coverage) {
	select {
	case r.authorReads <- struct{}{}:
		defer func() { <-r.authorReads }()
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		return newScan().pool, coverage{}
	}
	ctx = meter.OneOfMany(ctx)
	began := time.Now()
	if last, ok := r.followed.Get(home); ok && began.Sub(last.at) < followedFor {
		s := newScan()
		s.routes, s.giveUp = replay(last.routes), r.stuckAt(began)
		if !r.Endpoint.PressedFor(transport.Search) { // or the silence may be that of our own queue
			s.giveUp.usual = earlier(s.giveUp.usual, began.Add(3*max(r.Endpoint.LateRTT(), minHedge)))
		}
		if covered := s.run(ctx); covered.responded && !covered.doubtful || ctx.Err() != nil {
			return s.pool, covered
		}
		r.followed.Remove(home)
	}

	ctx, cancel := context.WithCancel(ctx)
	s, routes, fresh := newScan(), make(chan overlay.Route), rememberedRoutes{at: time.Now()}
	var lookup sync.WaitGroup
	lookup.Go(func() {
		defer close(routes)
		for route := range r.Overlay.Route(ctx, home, overlay.RouteOptions{Class: transport.Search, Sparing: true}) {
			fresh.routes = append(fresh.routes, route)
			async.Send(ctx, routes, route)
		}
	})
	s.routes, s.giveUp = routes, r.stuckAt(began)
	covered := s.run(ctx)
	cancel()
	// A lone route is our own table's, which is at hand anyway. A short one would keep a quorum small after the network has grown.
	isShort := func(route overlay.Route) bool { return len(route.Peers) < ring.Replicas }
	if lookup.Wait(); covered.whole() && len(fresh.routes) > 1 && !slices.ContainsFunc(fresh.routes, isShort) {
		r.followed.Add(home, fresh)
	}
	return s.pool, covered
}
