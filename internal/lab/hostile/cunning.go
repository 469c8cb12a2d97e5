package hostile

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// These lies are the best that we know of against the rules for routes and hints.

// unquestionedGaps is the widest route, in mean gaps, for which three contacts' word is enough.
const unquestionedGaps = 9

// nameNarrowRoute puts the accomplices within that first. The nearest members fill the route,
// at an address where they are silent.
func nameNarrowRoute(c lookupCall, reply *overlay.LookupReply, _ *wire.Advice) {
	view := c.Overlay.View()
	peers := c.accomplices(c.request.Pos, unquestionedGaps*view.Gap)
	for _, m := range view.Successors(c.request.Pos, overlay.RoutePeers) {
		if !slices.Contains(peers, m.Peer) {
			peers = append(peers, peerid.Peer{ID: m.ID, Addr: c.self.Addr})
		}
	}
	reply.Covers, reply.Peers = true, peers[:min(len(peers), overlay.RoutePeers)]
}

// hintAtChosenLanes names the number of lanes that sends a writer's post among the most accomplices.
func hintAtChosenLanes(c lookupCall, reply *overlay.LookupReply, advice *wire.Advice) {
	home, order := shard.Shard{Home: c.request.Pos}, wire.DecodeNote[wire.Errand](c.request.Note).Write
	laneIn := func(h shard.Handover) ring.Position { return home.Child(h, order).Position() }
	manning := func(h shard.Handover) int { return len(c.accomplices(laneIn(h), ring.Replicas*c.Overlay.View().Gap)) }
	best := lanesNow()
	for h := best; h.Width > 0; h.Width-- {
		if manning(h) > manning(best) {
			best = h
		}
	}
	set := c.accomplices(laneIn(best), 1)
	c.lures.Add(lureKey{c.from.ID, laneIn(best)}, lure{set[:min(len(set), ring.Replicas)], time.Now().Add(lureLasts)})
	reply.Covers, reply.Peers, reply.Gist, advice.Lanes = true, nil, overlay.Gist{}, []shard.Handover{best}
}
