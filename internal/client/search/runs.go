package search

import (
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// expandRuns follows a replica's page. Its records may explain the references that others have abridged, or theirs
// its own. A run is known by its hash, so it does not matter whether its source is honest.
func (g *gather) expandRuns(page *wire.Page) {
	if g.salt == 0 {
		return
	}
	g.runs.Learn(g.salt, matchesOf(page))
	for _, p := range g.Respondents() {
		if p.Answer == nil || p.Answer.Relay {
			continue
		}
		abridged := &p.Answer.Body
		if refs := g.runs.Expand(abridged.Refs, int(g.read.Limit)+int(g.read.Extra)); len(refs) > len(abridged.Refs) {
			abridged.Refs, abridged.Listed = refs, append(refs[:len(refs):len(refs)], abridged.Listed[len(abridged.Refs):]...)
		}
	}
}

// matchesOf returns what a page of records would have listed as references.
func matchesOf(page *wire.Page) (refs wire.Refs) {
	for i, record := range page.Records {
		if posting.KindOf(record) == posting.Post {
			refs = append(refs, page.Listed[len(page.Refs)+i])
		}
	}
	return append(refs, page.Refs...)
}
