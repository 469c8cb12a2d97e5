package search

import (
	"math"
	"slices"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A full page of people may hold only the nearest names of its span. It then says nothing about those
// that rank after its last, its horizon. Nor does it show the farther name that has replaced a near one.

// marksOf returns a page's marks. For a full page of people it notes the horizon, and adds a mark for
// each nearer result that the page lacks. Both rest on verified records alone, so a liar can only
// make the reader ask again. Such a page also counts as unmarked, for the results that other shards bring later.
func (g *gather) marksOf(page *wire.Page) []wire.Mark {
	p := g.pool
	if !p.matcher.Ranks() || g.read.Proofs {
		return page.Marks
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	refs := slices.Clone(page.Refs)
	for _, raw := range page.Records {
		refs = append(refs, wire.RefTo(posting.ID(posting.AuthorOf(raw)), raw))
	}
	var horizon shard.Rank
	listed, size := map[posting.ID]bool{}, 0
	for _, ref := range refs {
		if record := p.known[ref]; record != nil {
			if rank, ok := p.rankOf(record); ok && !listed[record.ID] {
				size += len(record.Raw)
				listed[record.ID], horizon = true, slices.MaxFunc([]shard.Rank{horizon, rank}, shard.Rank.Compare)
			}
		}
	}
	full := len(refs) >= int(g.read.Limit) && len(listed) >= g.wanted || g.read.Fitting && size > wire.MaxPageBytes
	if !full {
		return page.Marks
	}
	p.horizon, page.Unmarked = nearer(p.horizon, horizon), wire.Orders{End: math.MaxUint64}
	marks := slices.Clone(page.Marks)
	for id, v := range p.newest {
		inSpan := id.Compare(page.Floor) >= 0 && id.Compare(g.read.High) <= 0 && g.read.Shard.Holds(id)
		if rank, ok := p.rankOf(v.Record); ok && inSpan && !listed[id] && rank.Compare(horizon) < 0 {
			marks = append(marks, wire.MarkOf(id))
		}
	}
	return marks
}

// rankOf is the matcher's Rank, worked out once for each record. It needs p.mu.
func (p *pool) rankOf(r *posting.Record) (shard.Rank, bool) {
	rank, known := p.ranks[r]
	if !known {
		var ok bool
		if rank, ok = p.matcher.Rank(r); !ok {
			rank = shard.Rank{}
		}
		if p.ranks == nil {
			p.ranks = map[*posting.Record]shard.Rank{}
		}
		p.ranks[r] = rank
	}
	return rank, !rank.IsZero()
}

// isBeyondHorizon reports whether a result may come after one that no page has listed.
func (p *pool) isBeyondHorizon(r *posting.Record) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.horizon.IsZero() {
		return false
	}
	rank, _ := p.rankOf(r)
	return rank.Compare(p.horizon) > 0
}

// nearer returns the nearer of two horizons. The zero Rank stands for none.
func nearer(a, b shard.Rank) shard.Rank {
	if a.IsZero() || !b.IsZero() && b.Compare(a) < 0 {
		return b
	}
	return a
}
