package publish

import (
	"context"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// ticket is what the deliveries of one attempt share.
type ticket struct {
	pass wire.Pass
	// holders are the IDs of the peers that have been sent the record with this pass, and have stored it.
	holders sync.Map
	// ahead maps the homes that were looked up beside the admission to their lookups, until a round takes them.
	ahead sync.Map
}

type lookup struct {
	routes func() <-chan overlay.Route
	cancel context.CancelFunc
}

// lookAhead finds a new post's replicas while it waits for its admission, unless it will have to wait for its turn too.
func (j *job) lookAhead(ctx context.Context, post *posting.Record, t *ticket) {
	deliveries := j.plan(post)
	if j.isThrifty(deliveries, post) {
		return
	}
	for _, d := range deliveries {
		ctx, cancel := context.WithCancel(ctx)
		l := lookup{sync.OnceValue(func() <-chan overlay.Route { return j.route(ctx, d.term.Shard, post, true) }), cancel}
		t.ahead.Store(d.term.Shard, l)
		time.AfterFunc(giveWay, func() { l.routes() }) // everything waits for the admission, so its lookup goes first
	}
}

// routes returns the routes to the shard of a round, until ctx ends.
func (w *writing) routes(ctx context.Context, hints bool) <-chan overlay.Route {
	if ahead, ok := w.ticket.ahead.LoadAndDelete(w.write.Shard); ok {
		context.AfterFunc(ctx, ahead.(lookup).cancel)
		return ahead.(lookup).routes()
	}
	return w.route(ctx, w.write.Shard, w.subject, hints)
}

// route looks a shard up. With hints, its contacts may send a new post on to a lane.
func (j *job) route(ctx context.Context, to shard.Shard, record *posting.Record, hints bool) <-chan overlay.Route {
	how := overlay.RouteOptions{Class: transport.Publish, Sparing: true}
	if hints {
		how.Note = wire.EncodeNote(wire.Errand{Write: record.ID.Order()})
	}
	return j.Overlay.Route(ctx, to.Position(), how)
}
