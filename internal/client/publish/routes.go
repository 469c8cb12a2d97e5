package publish

import (
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/quorum"
)

// An import or a purge goes to the same gate, author's shard and common words again and again. So a round may reuse the
// routes on which an earlier one has succeeded. A set that has been replaced acknowledges nothing, and names the next.

const (
	routesKept = 4096
	routesLast = 5 * time.Minute
)

type keptRoutes struct {
	routes []overlay.Route
	found  time.Time
}

// route is Overlay.Route, or gives the routes that have lately led to a position. A retry or a mend may be due to
// those, and a new post needs fresh advice.
func (j *job) route(ctx context.Context, at ring.Position, how overlay.RouteOptions) <-chan overlay.Route {
	kept := j.keptRoutes(at)
	if kept == nil || how.Habitual || j.key == nil || j.unheardOf && len(how.Note) > 0 {
		return j.Overlay.Route(ctx, at, how)
	}
	routes := make(chan overlay.Route, len(kept))
	for _, route := range kept {
		route.Wall = time.Time{} // it is no sign of the network
		routes <- route
	}
	close(routes)
	return routes
}

func (p *Publisher) keptRoutes(at ring.Position) []overlay.Route {
	if kept, ok := p.routes.Get(at); ok && time.Since(kept.found) < routesLast {
		return kept.routes
	}
	return nil
}

// noteRoutes keeps those of a round that has succeeded, if all name the replicas that answered, and advise no lanes.
func noteRoutes[T any](p *Publisher, at ring.Position, round *quorum.Round[T], succeeded bool) {
	routes, five := round.Routes(), round.Undisputed()
	isOdd := func(r overlay.Route) bool { return r.Local || len(r.Note) > 0 }
	hasMoved := func(a quorum.Answer[T]) bool { return !a.Set.Same(five) }
	switch {
	case !succeeded, len(five) == 0, slices.ContainsFunc(routes, isOdd), slices.ContainsFunc(round.Answers(), hasMoved):
		p.routes.Remove(at)
	case p.keptRoutes(at) == nil:
		p.routes.Add(at, keptRoutes{slices.Clone(routes), time.Now()})
	}
}
