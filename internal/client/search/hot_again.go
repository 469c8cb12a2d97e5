package search

import (
	"context"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// askForRelays looks the home up again, and returns all routes if one of the first advises relays.
// The home has sent its page already, so contacts start no read.
func (p *progress) askForRelays(ctx context.Context) (_ <-chan overlay.Route, relayed bool) {
	routes := p.Overlay.Route(ctx, p.home.Home, lookupFor(wire.Errand{Query: p.query()}))
	briefly, cancel := context.WithTimeout(ctx, 2*p.Endpoint.LateRTT())
	defer cancel()
	var first []overlay.Route
	for len(first) < witnesses && !relayed {
		route := async.Receive(briefly, routes) // an empty one advises nothing
		first, relayed = append(first, route), wire.DecodeNote[wire.Advice](route.Note).Relayed()
	}
	if !relayed {
		return nil, false
	}
	all := make(chan overlay.Route)
	p.ahead = nil
	p.reads.Go(func() {
		defer close(all)
		for _, route := range first {
			async.Send(ctx, all, route)
		}
		for route := range routes {
			async.Send(ctx, all, route)
		}
	})
	return all, true
}
