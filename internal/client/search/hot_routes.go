package search

import (
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// Each page of a walk, and each vote of a holder, reads the same lanes, whose lookups would be a third of its
// upload. So their routes are remembered as authors' are, for laneRoutesFor. A root draws a few anew in each tick,
// and has no time for a second try.
const laneRoutesFor = time.Minute

// read gets a source's page. It looks a lane up only if the routes that led to its last page give no sure one.
func (p *progress) read(ctx context.Context, src *source, plan readPlan, flagged bool) reading {
	try := func(ctx context.Context, plan readPlan) reading {
		g := newGather(plan, p.pool)
		g.flagged = flagged
		return reading{src, p.drive(ctx, g, src.first), g}
	}
	if !src.shard.IsLane() || p.lanesAtOnce > 0 || len(plan.routes) > 0 {
		return try(ctx, plan)
	}
	at, began := src.shard.Position(), time.Now()
	if last, ok := p.followed.Get(at); ok && began.Sub(last.at) < laneRoutesFor {
		briefly, cancel := context.WithCancel(ctx)
		defer cancel()
		defer time.AfterFunc(3*max(p.Endpoint.LateRTT(), minHedge)+graceOf(ctx), func() {
			if !p.Endpoint.PressedFor(transport.Search) { // or the silence may be that of our own queue
				cancel()
			}
		}).Stop()
		known := plan
		known.routes = last.routes
		got := try(briefly, known)
		if got.usable() && !got.doubtful {
			return got
		}
		if p.followed.Remove(at); ctx.Err() != nil {
			return got
		}
	}
	got := try(ctx, plan)
	isShort := func(route overlay.Route) bool { return len(route.Peers) < ring.Replicas }
	if routes := got.by.Routes(); got.flaw == flawless && len(routes) > 1 && !slices.ContainsFunc(routes, isShort) {
		p.followed.Add(at, rememberedRoutes{routes, began})
	}
	return got
}
