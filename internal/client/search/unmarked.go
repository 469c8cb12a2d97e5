package search

import (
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

// marks returns those that the page implies for what a pool knows.
func (u unmarkedPage) marks(p *pool) (marks []wire.Mark) {
	var lacked []*posting.Record
	p.mu.Lock()
	for ref, r := range p.known {
		newest := p.newest[r.ID].Record
		if u.spans(r.ID) && !slices.Contains(u.listed, ref) && (newest == nil || newest == r) {
			lacked = append(lacked, r)
		}
	}
	p.mu.Unlock()
	for _, r := range lacked {
		if p.sendsTo(u.shard, r.ID.Order()) && p.matcher.Match(r) && !p.isBeyondHorizon(r) {
			marks = append(marks, wire.MarkOf(r.ID))
		}
	}
	return marks
}
