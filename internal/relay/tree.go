package relay

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/search"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// A hot query's relays are the members before its term's home, as far back as its heat calls for.
// The nearest are roots and read from the replicas. Every other reads from one that is about 2.5
// times nearer, so they form a tree that nobody builds, and that any peer can join by its place.
const (
	roots = 6
	// In a flare, those within flareRoots members of the home read it once too. All its contacts would be more than it can answer.
	flareRoots = 48
	// A relay's parents lie between these parts of its own distance from the home.
	nearestParent, furthestParent = 0.25, 0.6
	// A relay's first page comes as if it were this much nearer, since a reader waits for each cold relay on the way.
	coldShortcut = 0.25
	parentsKept  = 6
	// relaysPerSearch is the members needed for each search a second. A search takes about 1.4 pages, so the
	// outer ones then send about 120 kbit/s, which fits beside the rest of a busy peer's work.
	relaysPerSearch = 0.65
	// minRelayNetwork is the number of members below which everyone is somebody's replica.
	minRelayNetwork = 32
	// knownRelays is how many of a reader's contacts must be relays for it to need no names.
	knownRelays = 10

	// rootTime and hopTime are how long a refresh usually takes.
	rootTime, hopTime = 200 * time.Millisecond, 75 * time.Millisecond
)

// reachFor returns the share of the ring that relays a query with this many searches a second.
func reachFor(searches, gap float64) float64 {
	return min(max(searches*relaysPerSearch, 2*roots)*gap, search.MaxReach)
}

// relaysFor draws some of the relays that serve readers.
func (r *Relay) relaysFor(home ring.Position, reach float64, n int) []transport.Peer {
	view := r.Overlay.View()
	if view.Gap*minRelayNetwork > 1 {
		return nil
	}
	// A few relays are counted off, since chance can leave a short arc empty.
	if count := int(reach / view.Gap); count < 3*roots {
		return r.drawn(view.Predecessors(home, max(count, roots)), n)
	}
	return r.Overlay.Among(search.ReadersArc(home, reach), n)
}

func (r *Relay) drawn(members []overlay.Member, n int) (peers []transport.Peer) {
	for _, i := range r.Rand.Perm(len(members)) {
		if len(peers) < n && !r.Overlay.Distrusted(members[i].ID) {
			peers = append(peers, members[i].Peer)
		}
	}
	return peers
}

// WakeRoots has a query's roots fetch their first page now. When the crowd's demand has come down the
// tree to them, the home has little upload left, and the whole tree would wait for it.
func (r *Relay) WakeRoots(home shard.Shard, filter shard.Filter) {
	view := r.Overlay.View()
	if view.Gap*minRelayNetwork > 1 {
		return
	}
	read := wire.Read{Shard: home, Filter: filter, High: shard.Top(), Limit: 1, Brief: true, Role: wire.AsRelay}
	for _, root := range view.Predecessors(home.Home, roots) {
		r.workers.Go(func() {
			ctx, cancel := context.WithTimeout(r.ctx, search.Tick)
			defer cancel()
			_, _ = wire.RelayMethod.Call(ctx, r.Endpoint, root.Peer, wire.Request[wire.Read]{Body: read}) // only the asking matters
		})
	}
}

// place is where this peer stands in the trees of one home.
type place struct {
	root, holder bool
	// distance is the share of the ring to the home, the shorter way unless that is from far behind it.
	distance float64
	// delay is how long after the roots' refresh its parents should have the new page.
	delay time.Duration
}

func (r *Relay) placeAt(home ring.Position) place {
	view := r.Overlay.View()
	isSelf := func(m overlay.Member) bool { return m.ID == r.Endpoint.ID() }
	var p place
	if i := slices.IndexFunc(view.Members, func(m *overlay.Member) bool { return isSelf(*m) }); i >= 0 {
		if p.distance = (ring.Arc{From: view.Members[i].Pos, To: home}).Share(); p.distance > search.MaxReach {
			p.distance = 1 - p.distance
		}
	}
	p.holder = slices.ContainsFunc(view.Successors(home, overlay.RoutePeers), isSelf)
	p.root = p.distance == 0 || view.Gap*minRelayNetwork > 1 || slices.ContainsFunc(view.Predecessors(home, roots), isSelf)
	if !p.root {
		hops := math.Log(p.distance/view.Gap/roots) / -math.Log((nearestParent+furthestParent)/2)
		p.delay = rootTime + time.Duration(max(hops, 0)*float64(hopTime))
	}
	return p
}

// parentsAt draws the relays that one at this distance may read from, the best placed first.
func (r *Relay) parentsAt(home ring.Position, distance float64) []transport.Peer {
	parents := r.Overlay.Among(search.Before(home, nearestParent*distance, furthestParent*distance), parentsKept)
	add := func(more []transport.Peer) {
		for _, peer := range more {
			if len(parents) < parentsKept && !slices.Contains(parents, peer) {
				parents = append(parents, peer)
			}
		}
	}
	add(r.Overlay.Among(search.Before(home, 0, furthestParent*distance), 2*parentsKept))
	add(r.drawn(r.Overlay.View().Predecessors(home, roots), roots))
	return parents
}
