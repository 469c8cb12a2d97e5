package search

import (
	"maps"
	"slices"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/wire"
)

// hiddenSoFar returns the number of matches that the pool hides, and the authors with the most of them, if that
// is a usual page or more. Only those are named to replicas, who could tell anyway from the reads that follow such a page.
func (p *pool) hiddenSoFar() (n int, prolific []posting.AuthorTag) {
	if p.hidden == nil {
		return 0, nil
	}
	hidden, counts := p.versions(p.low, func(v version) bool { return v.matches && !v.result }), map[posting.AuthorTag]int{}
	for _, post := range hidden {
		counts[post.ID.Author()]++
	}
	maps.DeleteFunc(counts, func(_ posting.AuthorTag, n int) bool { return n < api.DefaultLimit })
	prolific = slices.SortedFunc(maps.Keys(counts), func(a, b posting.AuthorTag) int { return counts[b] - counts[a] })
	return len(hidden), prolific[:min(len(prolific), wire.MaxExcept)]
}
