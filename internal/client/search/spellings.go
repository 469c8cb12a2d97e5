package search

import (
	"cmp"
	"context"
	"slices"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/data/text"
)

// oneQuery finds a query's posts, apart from some authors'. A word with several spellings has no shard that
// holds every match, so if it is the rarest, the shards of all its spellings are read. The filter is the same in each.
func (r *Reader) oneQuery(matcher *shard.Matcher, query *text.Query, hidden func(posting.Key) bool) finder {
	if len(query.Choices()) == 0 {
		return r.anyTerm(matcher, query, hidden)
	}
	return func(ctx context.Context, q quest) finding {
		var parts []finder
		for _, spelling := range r.rarestChoice(matcher, query) {
			parts = append(parts, r.anyTerm(matcher.Spelled(spelling), query, hidden))
		}
		f := union(parts, whole)(ctx, q)
		f.shards = onePerTerm(append(f.shards, unreadSpellings(query)...))
		return f
	}
}

// rarestChoice returns the spellings to read, or a single empty one if a word with only one will do as well.
func (r *Reader) rarestChoice(matcher *shard.Matcher, query *text.Query) [][]string {
	type rarity struct{ count, length int }
	compare := func(a, b rarity) int { return cmp.Or(a.count-b.count, b.length-a.length) }
	rarestOf := func(terms []shard.Term) rarity {
		all := make([]rarity, len(terms))
		for i, t := range terms {
			all[i] = rarity{r.Weigh(t).Level, len(t.Name)}
		}
		return slices.MinFunc(all, compare)
	}
	best, least := [][]string{nil}, (*rarity)(nil)
	// A hashtag that has just flared is not on the map. Only its contacts can say, and each spelling's race asks them.
	if words := without(matcher.Terms(), isHashtag); len(words) > 0 {
		least = new(rarestOf(words))
	}
	for _, choice := range query.Choices() {
		var each []rarity
		for _, spelling := range choice {
			each = append(each, rarestOf(shard.Words(spelling)))
		}
		if commonest := slices.MaxFunc(each, compare); least == nil || compare(commonest, *least) < 0 {
			best, least = choice, &commonest
		}
	}
	return best
}

// unreadSpellings accounts for the words that have several, as they were typed.
func unreadSpellings(query *text.Query) (accounts []api.ShardAnswer) {
	for _, choice := range query.Choices() {
		for _, term := range shard.Words(choice[0]) {
			accounts = append(accounts, skipped(term))
		}
	}
	return accounts
}
