package search

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// oneQuery finds a query's posts, apart from some authors'. A word with several spellings has no shard that
// holds every match, so if it is the rarest, the shards of all its spellings are read. The filter is the same in each.
func (r *Reader) oneQuery(matcher *shard.Matcher, query *text.Query, hidden func(posting.Key) bool) finder {
	if len(query.Choices()) == 0 {
		return r.anyTerm(matcher, query, hidden)
	}
	return func(ctx context.Context, q quest) finding {
		var words []finder
		for _, choice := range r.choicesByRarity(matcher, query) {
			var parts []finder
			for _, spelling := range choice {
				parts = append(parts, r.anyTerm(matcher.Spelled(spelling), query, hidden))
			}
			words = append(words, union(parts, whole))
		}
		find := words[0]
		if len(words) > 1 {
			find = hedgedBy(find, words[1])
		}
		f := find(ctx, q)
		f.shards = onePerTerm(append(f.shards, unreadSpellings(query)...))
		return f
	}
}

// hedgedBy starts a second way to find the same posts when a race of the first needs another term, and has none.
func hedgedBy(first, second finder) finder {
	return func(ctx context.Context, q quest) finding {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var work sync.WaitGroup
		var other finding
		hedged := q
		hedged.outOfTerms = sync.OnceFunc(func() {
			work.Go(func() {
				if other = second(ctx, q); other.whole() {
					cancel()
				}
			})
		})
		f := first(ctx, hedged)
		if f.whole() {
			cancel()
		}
		if work.Wait(); f.whole() || !other.sure() || f.sure() && !other.whole() {
			return f
		}
		for _, account := range f.shards {
			nameGap(&account, wire.Gap{}) // the results are not from its shard
			account.Covered = account.State == api.Missing
			other.shards = append(other.shards, account)
		}
		return other
	}
}

// choicesByRarity returns the spellings of each word that has several, the rarest word first.
// A single empty spelling stands for the words that have only one.
func (r *Reader) choicesByRarity(matcher *shard.Matcher, query *text.Query) [][][]string {
	type rarity struct{ count, length int }
	compare := func(a, b rarity) int { return cmp.Or(a.count-b.count, b.length-a.length) }
	rarestOf := func(terms []shard.Term) rarity {
		all := make([]rarity, len(terms))
		for i, t := range terms {
			all[i] = rarity{r.Weigh(t).Level, len(t.Name)}
		}
		return slices.MinFunc(all, compare)
	}
	choices := slices.Clone(query.Choices())
	// A hashtag that has just flared is not on the map. Only its contacts can say, and each spelling's race asks them.
	words := without(matcher.Terms(), isHashtag)
	if len(words) > 0 {
		choices = slices.Insert(choices, 0, [][]string{nil})
	}
	commonestOf := func(choice [][]string) rarity {
		if choice[0] == nil {
			return rarestOf(words)
		}
		var each []rarity
		for _, spelling := range choice {
			each = append(each, rarestOf(shard.Words(spelling)))
		}
		return slices.MaxFunc(each, compare)
	}
	slices.SortStableFunc(choices, func(a, b [][]string) int { return compare(commonestOf(a), commonestOf(b)) })
	return choices
}

// unreadSpellings accounts for the words that have several, as they were typed.
func unreadSpellings(query *text.Query) (accounts []api.ShardAnswer) {
	for _, term := range shard.Words(query.NamedChoices()) {
		accounts = append(accounts, skipped(term))
	}
	return accounts
}
