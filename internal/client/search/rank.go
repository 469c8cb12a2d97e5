package search

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// rank starts the lookups of the likeliest terms and returns them, rarest first. A peer with too small a sample
// of its own takes the counts of the first contact to answer. Those whose reads a contact starts are sent to begun.
func (r *Reader) rank(ctx context.Context, work *sync.WaitGroup, all []*contender, begun chan *contender) []*contender {
	for _, c := range all {
		c.count = int(r.Sample.Count(SampleKey(c.Shard.Home)))
	}
	slices.SortStableFunc(all, byRarity)
	all = all[:min(len(all), MaxContenders)]
	informed, counts := len(all) == 1 || r.Sample.Large(), make(chan []uint16, len(all))
	var errand wire.Errand
	lookedUp := all[:min(len(all), readAtOnce)]
	if !informed {
		errand, lookedUp = askingForCounts(all), all
	}
	for i, c := range lookedUp {
		if errand.Ticket = nil; i < readAtOnce && (!informed || !slices.ContainsFunc(all, c.losesTo)) {
			errand.Ticket = c.scan.firstTicket(ctx)
		}
		if c.lookUp(ctx, work, errand, i > 0); len(all) == 1 && c.scan.relays {
			return all
		}
		c.onAdvice(ctx, work, func(advice wire.Advice) {
			if counts <- advice.Counts; advice.StartedMS > 0 && c.scan.ahead != nil {
				begun <- c
			}
		})
	}
	ctx, cancel := context.WithTimeout(ctx, max(minHedge, 2*r.Endpoint.TypicalRTT()))
	defer cancel()
	if !informed {
		sortByCounts(all, async.Receive(ctx, counts))
	}
	putCrowdedSecond(ctx, all)
	return all
}

// readAtOnce is the number of homes that may be read side by side, if their counts are close.
const readAtOnce = 2

func byRarity(a, b *contender) int { return cmp.Or(a.count-b.count, len(b.Name)-len(a.Name)) }

func askingForCounts(contenders []*contender) (errand wire.Errand) {
	for i, c := range contenders {
		errand.Terms = append(errand.Terms, SampleKey(c.Shard.Home))
		errand.Rivals |= uint8(btoi(!isHashtag(c.Term))) << i
	}
	return errand
}

func sortByCounts(contenders []*contender, counts []uint16) {
	if len(counts) == len(contenders) {
		for i, c := range contenders {
			c.count = int(counts[i])
		}
		slices.SortStableFunc(contenders, byRarity)
	}
}

// putCrowdedSecond is for a hashtag that has just flared. It is in nobody's sample, and would draw all its queries.
func putCrowdedSecond(ctx context.Context, contenders []*contender) {
	first := contenders[0]
	first.needed()
	advice := async.Receive(ctx, first.advice)
	if first.scan.crowded = advice.Crowded; advice.Crowded && len(contenders) > 1 {
		// Common words are crowded too, so the other must be far less so.
		other := async.Receive(ctx, contenders[1].advice)
		if contenders[1].scan.crowded = other.Crowded; advice.Crowd/2 > other.Crowd {
			contenders[0], contenders[1] = contenders[1], first
		}
	}
}

func (c *contender) lookUp(ctx context.Context, work *sync.WaitGroup, errand wire.Errand, spare bool) {
	s, needed := c.scan, make(chan struct{})
	if s.relays {
		errand.Query = wire.QueryOf(c.Shard, c.pool.matcher.Filter)
	}
	how := lookupFor(errand)
	how.Sparing, how.Needed, c.needed = spare, needed, sync.OnceFunc(func() { close(needed) })
	s.routes = s.lookUp(ctx, work, s.hints, c.Term, c.pool, how)
}

// onAdvice has f called with that of the first route.
func (c *contender) onAdvice(ctx context.Context, work *sync.WaitGroup, f func(wire.Advice)) {
	c.advice = make(chan wire.Advice, 1)
	c.scan.routes = peek(ctx, work, c.scan.routes, func(first overlay.Route) {
		advice := wire.DecodeNote[wire.Advice](first.Note)
		c.advice <- advice
		f(advice)
	})
}

func isHashtag(t shard.Term) bool { return strings.HasPrefix(t.Name, "#") }

// losesTo reports whether another term is surely the better to read. A hashtag may be crowded however rare it seems.
func (c *contender) losesTo(other *contender) bool {
	return !isHashtag(other.Term) && IsClearlyRarer(other.count, c.count)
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
			if !async.Send(ctx, passed, route) {
				return
			}
		}
	})
	return passed
}
