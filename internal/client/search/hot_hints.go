package search

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// witnesses is the number of contacts whose routes a reader relies on.
const witnesses = 2

// hints is what contacts have told one search about its terms. The zero value is ready.
type hints struct {
	mu    sync.Mutex
	terms map[ring.Position]*termHints
	// leader is the term whose shards are being read many at a time, and pace the span of orders between its postings.
	leader ring.Position
	pace   float64
	// told, if set, is the channel that next has given out.
	told chan struct{}
}

type termHints struct {
	// lanes are on one contact's word.
	lanes []shard.Handover
	// outlines are from different contacts, and witnessed is closed when they are enough.
	outlines  []hot.Outline
	witnessed chan struct{}
	local     bool
	// swamped says that a contact has counted more readers than the home can bear.
	swamped bool
	// warm counts the contacts that say that the query has relays, and cold the others.
	warm, cold int
	// relays are those that served the page before this one.
	relays []peerid.Peer
}

// isRelayed reports whether the read of the home is left to relays. Contacts differ about a query at the threshold.
func (t termHints) isRelayed() bool { return t.warm > 0 && t.cold < max(witnesses, t.warm) }

// of needs h.mu.
func (h *hints) of(home ring.Position) *termHints {
	if h.terms == nil {
		h.terms = map[ring.Position]*termHints{}
	}
	if h.terms[home] == nil {
		h.terms[home] = &termHints{witnessed: make(chan struct{})}
	}
	return h.terms[home]
}

// note takes in the advice on a route from a lookup that began at the given time.
func (h *hints) note(home ring.Position, route overlay.Route, asked time.Time) {
	advice := wire.DecodeNote[wire.Advice](route.Note)
	h.mu.Lock()
	defer h.mu.Unlock()
	t := h.of(home)
	before := *t
	t.warm, t.cold = t.warm+btoi(advice.Relayed()), t.cold+btoi(!advice.Relayed())
	t.swamped = t.swamped || advice.Outline != nil && advice.Crowd >= hot.SwampedAbove
	if !t.isRelayed() && t.lanes == nil && len(advice.Lanes) > 0 {
		t.lanes = advice.Lanes
	}
	if advice.Outline != nil && !t.local && len(t.outlines) < overlay.RoutePeers {
		t.outlines, t.local = append(t.outlines, hot.OutlineOf(*advice.Outline, advice.Lanes, asked)), route.Local && len(t.outlines) == 0
		if t.local || len(t.outlines) == ring.Confirming {
			close(t.witnessed)
		}
	}
	isNews := len(t.lanes) > len(before.lanes) || len(t.outlines) > len(before.outlines)
	if h.told != nil && (isNews || t.isRelayed() != before.isRelayed()) {
		close(h.told)
		h.told = nil
	}
}

// next returns a channel that is closed when a contact next says something that a scan may act on.
func (h *hints) next() <-chan struct{} {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.told == nil {
		h.told = make(chan struct{})
	}
	return h.told
}

// get returns a copy of what is known about a term.
func (h *hints) get(home ring.Position) termHints {
	h.mu.Lock()
	defer h.mu.Unlock()
	return *h.of(home)
}

// outline returns the term's outline, if it is sure enough to stand in for the holders' pages.
func (t termHints) outline(home shard.Shard) (hot.Outline, bool) {
	if t.local {
		return hot.Agreed(home, t.outlines, 1)
	}
	return hot.Agreed(home, t.outlines, ring.Confirming)
}

// lookUp looks up a term's home for a search, and shows each route to the search's hints. A later
// page of what relays have just served needs no lookup.
func (r *Reader) lookUp(ctx context.Context, work *sync.WaitGroup, h *hints, term shard.Term, p *pool, how overlay.RouteOptions) <-chan overlay.Route {
	home := term.Shard.Home
	if relays := r.relayed.lastServed(term.Shard, p); len(relays) > 0 && h.recall(home, relays) {
		return noLookup()
	}
	asksAround := !how.Sparing && r.MayMissCrowd(term, r.relayed.seemedHot(term.Shard, p.matcher.Filter))
	if asksAround {
		how.Paths = hot.Paths
	}
	asked, found := time.Now(), r.Overlay.Route(ctx, home, how)
	passed := make(chan overlay.Route, cap(found))
	work.Go(func() {
		defer close(passed)
		pass := func(route overlay.Route) {
			h.note(home, route, asked)
			async.Send(ctx, passed, route)
		}
		for route := range found {
			if route.Local && asksAround {
				select {
				case other, open := <-found:
					if open {
						pass(other)
					}
				case <-time.After(r.Endpoint.LateRTT()):
				}
			}
			pass(route)
		}
	})
	return passed
}

// noLookup starts a round whose relays are already known.
func noLookup() <-chan overlay.Route {
	routes := make(chan overlay.Route, 1)
	routes <- overlay.Route{Local: true}
	return routes
}

// recall notes the relays that served a term's first page, and reports false if they have been tried.
func (h *hints) recall(home ring.Position, relays []peerid.Peer) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	t := h.of(home)
	untried := t.relays == nil
	t.relays = relays
	return untried
}

// oldestMatch returns the ID below which one of a query's terms is known to have nothing, and as of when.
func (h *hints) oldestMatch(terms []shard.Term) (low posting.ID, asOf time.Time) {
	for _, term := range terms {
		t := h.get(term.Shard.Home)
		if o, ok := t.outline(term.Shard); ok && o.Since > low.Order() {
			low, asOf = posting.FirstAt(o.Since), o.AsOf
		}
	}
	return low, asOf
}

// swamped reports whether a contact has given an outline for one of a query's terms, in place of its home.
func (h *hints) swamped(terms []shard.Term) bool {
	return slices.ContainsFunc(terms, func(t shard.Term) bool { return h.get(t.Shard.Home).swamped })
}

// leads reports whether a term is the one to read widely: the first to ask, unless another is far rarer.
// Two at once would share the reader's upload, and each take twice as long.
func (h *hints) leads(home ring.Position, pace float64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.pace == 0 || pace > 3*h.pace || h.leader == home {
		h.leader, h.pace = home, pace
	}
	return h.leader == home
}

// resign lets another term lead, once a term's scan has ended.
func (h *hints) resign(home ring.Position) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.leader == home {
		h.pace = 0
	}
}
