package relay

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/search"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// parentsFor is how long a relay keeps to the relays that it reads from, unless they are slow.
const parentsFor = 20 * time.Second

// feed fetches one topic's pages for a relay, by the reader's own search.
type feed struct {
	*Relay
	relayKey
	place
	// last is the last page, and refreshed says that one has been tried for.
	last      *relayPage
	refreshed bool
	// turnsOver says that a whole page of posts came within the last tick.
	turnsOver bool
	// inDemand says that more than one request has come for the topic.
	inDemand bool

	parents      []transport.Peer
	parentsUntil time.Time
}

// untilNext returns the pause until this relay's turn in the next tick. Queries have different ticks, to even out the load.
func (f *feed) untilNext() time.Duration {
	if f.role == wire.AsContact {
		return search.Tick
	}
	phase := time.Duration(wire.QueryOf(f.home, f.filter)) + f.delay
	return search.Tick - (time.Duration(f.Verifier.Now().UnixNano())-phase)%search.Tick
}

// refresh returns the next page, or nil.
func (f *feed) refresh() *relayPage {
	defer func() { f.refreshed = true }()
	f.place = f.placeAt(f.home.Home)
	depth := f.nextDepth()
	order := search.Commission{
		Home: f.home, Filter: f.filter, High: shard.Top(), Want: depth - search.PageSlack, Slack: search.PageSlack, Depth: int(f.depth),
		Lively: f.turnsOver, Ration: func() bool { return f.mayRead(f.inDemand) },
	}
	switch {
	case f.role == wire.AsContact:
		order.Want = int(f.depth)/2 - search.PageSlack // one page
		order.ForOne, order.Advised, order.Ration = true, true, f.rationForAReader()
	case f.root || !f.refreshed && f.inFlare():
		if !f.refreshed && f.depth == search.UsualDepth {
			order.Want = api.DefaultLimit // many do this at once, and a crowd waits
		}
		order.Lanes = f.Notices.LanesInUse(f.home.Home)
	default:
		// It asks for the whole depth, and makes do with less rather than turn to the replicas.
		if order.Want = depth - search.ExtraRefs; f.depth == search.UsualDepth {
			order.Want = api.DefaultLimit
		}
		// A reader waits for the first page, so the parent must not hold it back until its own next one.
		order.Slack, order.ForOne = depth-order.Want, !f.refreshed
		if order.Parents = f.currentParents(); len(order.Parents) == 0 {
			return nil
		}
	}
	f.reuseLast(&order)

	report := f.Reader.Commissioned(f.ctx, order)
	f.prefer(report.Answered)
	page := &relayPage{report, time.Now()}
	if !report.Progressed || f.last != nil && !page.answers() && f.last.answers() && search.Age(f.last.AsOf) < search.MaxAge {
		return nil
	}
	f.turnsOver, f.last = page.replaces(f.last), page
	return page
}

// nextDepth is the number of results to fetch. If a whole page of posts comes within a tick, one page will do:
// none of them is due, so the pages of the ticks before can follow it.
func (f *feed) nextDepth() int {
	if f.depth == search.UsualDepth && f.turnsOver && f.Verifier.Now().Sub(f.last.Matches[api.DefaultLimit-1].ID.Time()) < search.NotYetDue {
		return search.UsualPage
	}
	return int(f.depth)
}

// inFlare reports whether this peer is one of the nearest contacts, and has just stopped sending a query's readers
// to the replicas. One read of its own is then less than it spares them, and is quicker than the tree.
func (f *feed) inFlare() bool {
	return f.distance <= flareRoots*f.Overlay.View().Gap && f.heat.flaring(topic{f.home.Home, wire.QueryOf(f.home, f.filter)})
}

// reuseLast spares a scan the records of the last page, and judges by it whether the next will prove itself.
func (f *feed) reuseLast(order *search.Commission) {
	if f.last == nil {
		return
	}
	matches := f.last.Matches
	order.Lone = len(order.Parents) > 0 && len(matches) >= order.Want && f.last.fetched.Sub(matches[order.Want-1].ID.Time()) < search.NotYetDue-time.Second
	if len(matches) >= order.Want && matches[0].ID.Time().Sub(matches[order.Want-1].ID.Time()) < search.Tick/2 {
		return // none of them will still be on it
	}
	shallow := len(matches) < order.Want+order.Slack-search.PageSlack && f.last.Floor != posting.ID{}
	if len(order.Parents) > 0 && len(matches) >= order.Want && shallow {
		return // with those in hand the read would end before any parent had sent the rest
	}
	order.Held = matches
}

func (f *feed) currentParents() []transport.Peer {
	if !f.refreshed {
		return f.parentsAt(f.home.Home, f.distance*coldShortcut)
	}
	if time.Now().After(f.parentsUntil) {
		f.parents, f.parentsUntil = f.parentsAt(f.home.Home, f.distance), time.Now().Add(parentsFor)
	}
	return f.parents
}

// prefer moves the parents that have upload to spare to the front, and of those the ones that have answered.
// If none has, others are drawn.
func (f *feed) prefer(answered []transport.ID) {
	if len(answered) == 0 {
		f.parentsUntil = time.Time{}
	}
	rank := func(p transport.Peer) int {
		return 2*btoi(f.Endpoint.Short(p.ID)) + btoi(!slices.Contains(answered, p.ID))
	}
	slices.SortStableFunc(f.parents, func(a, b transport.Peer) int { return rank(a) - rank(b) })
}
