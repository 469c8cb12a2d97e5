package search

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/wire"
)

// parentsFor is how long a relay keeps to the relays that it reads from, unless they are slow.
const parentsFor = 20 * time.Second

// feed fetches one topic's pages for a relay, by the reader's own search.
type feed struct {
	*Reader
	relayKey
	place
	// last is the last page, and refreshed says that one has been tried for.
	last      *relayPage
	refreshed bool
	// turnsOver says that a whole page of posts came within the last tick.
	turnsOver bool
	// inDemand says that more than one request has come for the topic.
	inDemand bool
	// lanes are those that the home last showed, and unsure says that the last refresh failed.
	lanes  []shard.Handover
	unsure bool

	parents      []recommendation
	parentsUntil time.Time
}

// untilNext returns the pause until this relay's turn in the next tick. Queries have different ticks, to even out the load.
func (f *feed) untilNext() time.Duration {
	if f.role == wire.AsContact {
		return tick
	}
	phase := time.Duration(queryOf(f.home, f.filter)) + f.delay
	return tick - (time.Duration(f.Verifier.Now().UnixNano())-phase)%tick
}

// refresh returns the next page, or nil.
func (f *feed) refresh() *relayPage {
	defer func() { f.refreshed = true }()
	matcher, err := f.filter.Compile()
	if err != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(f.ctx, deadline)
	defer cancel()
	f.place = f.placeAt(f.home.Home)
	s := &scan{Reader: f.Reader, home: f.home, pool: f.newPool(matcher, posting.ID{}, shard.Top()), relaying: true, lively: f.turnsOver}
	s.ration = func() bool { return f.mayRead(f.inDemand) }
	depth := f.nextDepth()
	s.want, s.slack = depth-pageSlack, pageSlack
	switch {
	case f.role == wire.AsContact:
		s.want, s.slack = int(f.depth)/2, extraRefs
		s.relays, s.forwarding, s.routes = true, true, f.routeFor(ctx, f.home, f.filter)
		s.ration = f.rationForAReader()
	case f.root || !f.refreshed && f.inFlare():
		if !f.root && f.depth == usualDepth {
			s.want = api.DefaultLimit // many contacts do this at once
		}
		// Knowing the lanes, it can do without the home.
		if f.unsure || len(f.lanes) > 0 {
			f.refreshOutline(f.home.Home, current)
		}
		s.lanes = slices.Concat(f.lanes, f.outlines.peek(f.home.Home).lanes)
	default:
		// It asks for the whole depth, and makes do with less rather than turn to the replicas.
		if s.want = depth - extraRefs; f.depth == usualDepth {
			s.want = api.DefaultLimit
		}
		// A reader waits for the first page, so the parent must not hold it back until its own next one.
		s.slack, s.forwarding = depth-s.want, !f.refreshed
		if s.given = f.currentParents(); len(s.given) == 0 {
			return nil
		}
	}
	f.reuseLast(s)

	c := s.run(ctx)
	if f.unsure = !c.progressed; len(c.lanes) > 0 || len(shard.Covering(f.lanes, posting.OrderAt(f.Verifier.Now()))) == 0 {
		f.lanes = slices.DeleteFunc(c.lanes, func(h shard.Handover) bool { return h.LaneBits == 0 })
	}
	f.prefer(s.asked[:s.answered])
	page := newRelayPage(c, s.pool, int(f.depth))
	if !c.progressed || f.last != nil && !page.answers() && f.last.answers() && time.Since(f.last.asOf) < maxAge {
		return nil
	}
	f.turnsOver, f.last = page.replaces(f.last), page
	return page
}

// nextDepth is the number of results to fetch. If a whole page of posts comes within a tick, one page will do:
// none of them is due, so the pages of the ticks before can follow it.
func (f *feed) nextDepth() int {
	if f.depth == usualDepth && f.turnsOver && f.Verifier.Now().Sub(f.last.matches[api.DefaultLimit-1].ID.Time()) < notYetDue {
		return usualPage
	}
	return int(f.depth)
}

// inFlare reports whether this peer is a contact that has just stopped sending a query's readers to
// the replicas. One read of its own is then less than it spares them, and is quicker than the tree.
func (f *feed) inFlare() bool {
	return f.heat.flaring(topic{f.home.Home, queryOf(f.home, f.filter)})
}

// reuseLast spares a scan the records of the last page, and judges by it whether the next will prove itself.
func (f *feed) reuseLast(s *scan) {
	if f.last == nil {
		return
	}
	matches := f.last.matches
	s.lone = len(s.given) > 0 && len(matches) >= s.want && f.last.fetched.Sub(matches[s.want-1].ID.Time()) < notYetDue-time.Second
	if len(matches) >= s.want && matches[0].ID.Time().Sub(matches[s.want-1].ID.Time()) < tick/2 {
		return // none of them will still be on it
	}
	for _, record := range matches {
		s.hold(record)
	}
}

func (f *feed) currentParents() []recommendation {
	if time.Now().After(f.parentsUntil) {
		f.parents, f.parentsUntil = recommended(f.Endpoint.ID(), f.parentsAt(f.home.Home, f.place)), time.Now().Add(parentsFor)
	}
	return f.parents
}

// prefer moves the parents that have upload to spare to the front, and of those the ones that have answered.
// If none has, others are drawn.
func (f *feed) prefer(answered []recommendation) {
	if len(answered) == 0 {
		f.parentsUntil = time.Time{}
	}
	slices.SortStableFunc(f.parents, func(a, b recommendation) int {
		return cmp.Or(
			prefer(!f.Endpoint.Short(a.relay.ID), !f.Endpoint.Short(b.relay.ID)),
			prefer(slices.Contains(answered, a), slices.Contains(answered, b)))
	})
}
