package search

import (
	"slices"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/data/text"
)

// matchesFor returns the posts that a query matches if to:me stands for a key.
func matchesFor(query *text.Query, me posting.Key, posts []*posting.Record) []*posting.Record {
	matcher := shard.MatchQuery(query.For(me))
	return without(posts, func(post *posting.Record) bool { return !matcher.Match(post) })
}

// formerMentions finds the deletes and edits of the shown posts that matched only while to:me stood for other keys.
func (r *Reader) formerMentions(
	p *plan, query *text.Query, me posting.Key, before []posting.Key, shown []*posting.Record,
) (parts []finder) {
	p.mentioned = with(p.mentioned, me)
	for _, former := range without(before, func(key posting.Key) bool { return key == me }) {
		var authors []posting.Key
		current := matchesFor(query, me, shown)
		for _, post := range matchesFor(query, former, shown) {
			if !slices.Contains(current, post) {
				authors = with(authors, post.Author)
			}
		}
		if len(authors) > 0 {
			p.mentioned = with(p.mentioned, former)
			parts = append(parts, onlyChanges(r.among(query.For(former), authors, nobody)))
		}
	}
	return parts
}

func with(keys []posting.Key, key posting.Key) []posting.Key {
	if slices.Contains(keys, key) {
		return keys
	}
	return append(keys, key)
}
