package replica

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A replica that does not remember a member asks vouchRanks members to each side of a place. The word of
// vouchers is as hard to come by for liars as three of a gate's eight.
const vouchRanks, vouchers = 8, 4

// knows reports whether a peer is in this one's table, or has been.
func (r *Replica) knows(p peerid.Peer) bool {
	return r.lists(p) || r.Overlay.Misses(p.ID) || r.Overlay.Lost(p.ID)
}

// lists reports whether a peer is a member in this one's table.
func (r *Replica) lists(p peerid.Peer) bool {
	view, at := r.Overlay.View(), r.Rules.Position(p)
	isIt := func(m overlay.Member) bool { return m.ID == p.ID }
	return view.Covers(at) && slices.ContainsFunc(view.Successors(at, ring.Replicas), isIt)
}

// isMember reports whether this peer knows another, or enough of the members around that one's place do.
func (r *Replica) isMember(ctx context.Context, p peerid.Peer) bool {
	if r.knows(p) {
		return true
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var calls sync.WaitGroup
	var vouched atomic.Int32
	asked := map[peerid.ID]bool{r.self: true, p.ID: true}
	for _, witness := range r.membersAround(ctx, r.Rules.Position(p)) {
		if asked[witness.ID] {
			continue
		}
		asked[witness.ID] = true
		calls.Go(func() {
			known, err := callWithin(ctx, r.Endpoint, wire.PresenceMethod, witness, p)
			if err == nil && known && vouched.Add(1) >= vouchers {
				cancel()
			}
		})
	}
	calls.Wait()
	return vouched.Load() >= vouchers
}

// membersAround returns the members to each side of a place.
func (r *Replica) membersAround(ctx context.Context, at ring.Position) (peers []peerid.Peer) {
	view := r.Overlay.View()
	if !view.Covers(at) {
		before := at - ring.Position(min(overlay.RoutePeers*view.Gap, 0.5)*(1<<64))
		return slices.Concat(r.routed(ctx, at), r.routed(ctx, before))
	}
	for _, m := range slices.Concat(view.Successors(at, vouchRanks), view.Predecessors(at, vouchRanks)) {
		peers = append(peers, m.Peer)
	}
	return peers
}

// routed returns those whom two contacts name at a place.
func (r *Replica) routed(ctx context.Context, at ring.Position) (agreed []peerid.Peer) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var named []peerid.Peer
	for route := range r.Overlay.Route(ctx, at, overlay.RouteOptions{Class: transport.Repair}) {
		for _, p := range route.Peers {
			if route.Local || slices.Contains(named, p) {
				agreed = append(agreed, p)
			}
		}
		named = append(named, route.Peers...)
	}
	return agreed
}

func (r *Replica) servePresence(_ context.Context, _, member peerid.Peer) (bool, error) {
	return r.knows(member), nil
}
