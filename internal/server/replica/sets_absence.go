package replica

import (
	"context"
	"iter"
	"slices"
	"sync"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A replica that does not remember a member asks vouchRanks members to each side of a place. The word of
// vouchers is as hard to come by for liars as three of a gate's eight.
const vouchRanks, vouchers = 8, 4

// wasLost reports whether a member has been away for a day, by this peer's memory, or by that of the members around a
// range, or by that of the member's own neighbours. Only the last know of a side that was far from the range.
func (r *Replica) wasLost(ctx context.Context, member peerid.Peer, at ring.Position) bool {
	remembered := func(around ring.Position) bool {
		said := askWitnesses(ctx, r, member.ID, r.membersAround(ctx, around), wire.LostMethod, member.ID)
		return quorum.Count(slices.Collect(said), func(lost bool) bool { return lost }) >= vouchers
	}
	return r.Overlay.Lost(member.ID) || remembered(at) || remembered(r.Rules.Position(member))
}

// askWitnesses yields their replies as they come. Each has one, and none speaks about itself.
func askWitnesses[Req, Rep any](
	ctx context.Context, r *Replica, about peerid.ID, witnesses []peerid.Peer, m transport.Method[Req, Rep], request Req,
) iter.Seq[Rep] {
	return func(yield func(Rep) bool) {
		var calls sync.WaitGroup
		defer calls.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		asked, replies := map[peerid.ID]bool{}, make(chan *Rep, len(witnesses))
		for _, witness := range witnesses {
			if asked[witness.ID] || witness.ID == r.self || witness.ID == about {
				continue
			}
			asked[witness.ID] = true
			calls.Go(func() {
				if reply, err := callWithin(ctx, r.Endpoint, m, witness, request); err == nil {
					replies <- &reply
				} else {
					replies <- nil
				}
			})
		}
		for range len(asked) {
			if reply := <-replies; reply != nil && !yield(*reply) {
				return
			}
		}
	}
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

func (r *Replica) serveLost(_ context.Context, _ peerid.Peer, id peerid.ID) (bool, error) {
	return r.Overlay.Lost(id), nil
}
