package search

import (
	"cmp"
	"slices"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// unmarkedPage is one that has left out marks. Every due match in its span that it does not list counts as marked.
type unmarkedPage struct {
	listed    wire.Refs
	low, high posting.ID
	orders    wire.Orders
	shard     shard.Shard
	handovers []shard.Handover
}

func (u unmarkedPage) spans(id posting.ID) bool {
	handed := func(h shard.Handover) bool { return h.Range.Contains(u.shard.OrderOf(id)) }
	inBounds := id.Compare(u.low) >= 0 && id.Compare(u.high) <= 0
	unmarked := id.Order() >= u.orders.Start && id.Order() < u.orders.End
	return inBounds && unmarked && u.shard.Holds(id) && !slices.ContainsFunc(u.handovers, handed)
}

func (g *gather) unmarked(page *wire.Page) unmarkedPage {
	return unmarkedPage{
		listed: page.Listed, orders: page.Unmarked, low: higher(page.Floor, g.read.Low),
		high: lower(g.read.High, posting.LastAt(g.dueUpTo())), shard: g.read.Shard, handovers: page.Handovers,
	}
}

// marks returns those that the page implies for what a pool knows. A profile is spared by any version that the page
// lists, and else marked in its newest, which this peer may have seen elsewhere.
func (u unmarkedPage) marks(p *pool) (marks []wire.Mark) {
	lacked := map[posting.ID]*posting.Record{}
	p.mu.Lock()
	for _, r := range p.known {
		if u.spans(r.ID) {
			lacked[r.ID] = cmp.Or(p.newest[r.ID].Record, r)
		}
	}
	for _, ref := range u.listed {
		if r := p.known[ref]; r != nil {
			delete(lacked, r.ID)
		}
	}
	p.mu.Unlock()
	for id, r := range lacked {
		if p.sendsTo(u.shard, id.Order()) && p.matcher.Match(r) && !p.isBeyondHorizon(r) {
			marks = append(marks, wire.MarkOf(id))
		}
	}
	return marks
}
