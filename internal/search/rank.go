package search

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// rank starts the lookups of the likeliest terms and returns them, rarest first. A peer with too
// small a sample of its own takes the counts of the first contact to answer.
func (r *Reader) rank(ctx context.Context, work *sync.WaitGroup, contenders []*contender, query func(*contender) uint32) []*contender {
	byRarity := func(a, b *contender) int { return cmp.Or(a.count-b.count, len(b.Name)-len(a.Name)) }
	informed := true
	for _, c := range contenders {
		c.count = int(r.Sample.Count(sampleKey(c.Shard.Home)))
	}
	slices.SortStableFunc(contenders, byRarity)
	contenders = contenders[:min(len(contenders), maxContenders)]

	var terms []uint32
	for _, c := range contenders {
		if !informed {
			terms = append(terms, sampleKey(c.Shard.Home))
		}
	}
	counts := make(chan []uint16, len(contenders))
	for i, c := range contenders {
		errand := wire.EncodeNote(wire.Errand{Query: query(c), Terms: terms})
		c.routes = r.Overlay.Route(ctx, c.Shard.Home, overlay.RouteOptions{Class: transport.Search, Note: errand, NoteBytes: adviceBytes, Sparing: i > 0})
		if len(contenders) > 1 {
			c.advice = make(chan wire.Advice, 1)
			c.routes = peek(ctx, work, c.routes, func(first overlay.Route) {
				advice := wire.DecodeNote[wire.Advice](first.Note)
				c.advice <- advice
				counts <- advice.Counts
			})
		}
	}
	if informed {
		return contenders
	}
	ctx, cancel := context.WithTimeout(ctx, max(minHedge, 2*r.Endpoint.TypicalRTT()))
	defer cancel()
	if !informed {
		if advised := await(ctx, counts); len(advised) == len(contenders) {
			for i, c := range contenders {
				c.count = int(advised[i])
			}
			slices.SortStableFunc(contenders, byRarity)
		}
	}
	// A hashtag that has just flared is in nobody's sample, and would draw every query that has it.
	if first := contenders[0]; first.advice != nil {
		if advice := await(ctx, first.advice); advice.Crowded && len(advice.Relays) == 0 {
			contenders[0], contenders[1] = contenders[1], first
		}
	}
	return contenders
}

// await returns the next value, or the zero one if ctx ends first.
func await[T any](ctx context.Context, values <-chan T) (value T) {
	select {
	case value = <-values:
	case <-ctx.Done():
	}
	return value
}

// peek passes routes on, after showing the first to see.
func peek(ctx context.Context, work *sync.WaitGroup, routes <-chan overlay.Route, see func(overlay.Route)) <-chan overlay.Route {
	passed := make(chan overlay.Route)
	work.Go(func() {
		defer close(passed)
		first := true
		for route := range routes {
			if first {
				see(route)
				first = false
			}
			select {
			case passed <- route:
			case <-ctx.Done():
				return
			}
		}
	})
	return passed
}
