package search

import (
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/wire"
)

// unmarkedPage is a relay's page that had more marks than it could carry. Every due match in its span that it does not list counts as marked.
type unmarkedPage struct {
	listed    map[wire.Ref]bool
	low, high posting.ID
}

func (g *gather) unmarked(page *wire.Page) unmarkedPage {
	u := unmarkedPage{listed: map[wire.Ref]bool{}, low: page.Floor, high: lower(g.read.High, posting.LastAt(g.dueUpTo()))}
	for _, ref := range page.Refs {
		u.listed[ref] = true
	}
	for _, raw := range page.Records {
		if record, err := posting.Parse(raw); err == nil {
			u.listed[refOf(record)] = true
		}
	}
	return u
}

// marks returns those that the page implies for what a pool knows.
func (u unmarkedPage) marks(p *pool) (marks []wire.Mark) {
	var lacked []*posting.Record
	p.mu.Lock()
	for ref, r := range p.known {
		newest := p.newest[r.ID].Record
		if !u.listed[ref] && r.ID.Compare(u.low) >= 0 && r.ID.Compare(u.high) <= 0 && (newest == nil || newest == r) {
			lacked = append(lacked, r)
		}
	}
	p.mu.Unlock()
	for _, r := range lacked {
		if p.matcher.Match(r) && !p.isBeyondHorizon(r) {
			marks = append(marks, wire.MarkOf(r.ID))
		}
	}
	return marks
}
