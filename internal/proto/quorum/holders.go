package quorum

import (
	"context"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// Holders returns the replicas and standbys whose answers would make a whole one, by the routes alone.
func (c *Canvass[T]) Holders() (holders lease.Set) {
	if !c.roster.settled() {
		return nil
	}
	c.Due(c.voicesDue)
	for _, route := range c.Routes() {
		for _, peer := range route.Peers {
			if holders.Has(peer.ID) || !c.roster.confirms(naming(peer.ID, overlay.RoutePeers)) || c.outranked(peer.ID) {
				continue
			}
			if c.near(&Respondent[T]{place: c.Link.Rules.Position(peer)}) {
				holders = append(holders, peer)
			}
		}
	}
	return holders
}

// LookUpHolders returns the Holders of a position, without asking them anything.
func (c *Client) LookUpHolders(ctx context.Context, at ring.Position) lease.Set {
	ctx, cancel := context.WithTimeout(ctx, RoundTime)
	defer cancel()
	var heard Canvass[struct{}]
	for route := range c.Overlay.Route(ctx, at, overlay.RouteOptions{Class: transport.Search}) {
		heard.Step(Event[struct{}]{At: time.Now(), Link: c.Link(), Route: &route})
		if holders := heard.Holders(); len(holders) == overlay.RoutePeers {
			return holders
		}
	}
	heard.Step(Event[struct{}]{At: time.Now(), Link: c.Link(), LookupOver: ctx.Err() == nil})
	return heard.Holders()
}
