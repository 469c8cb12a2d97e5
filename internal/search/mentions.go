package search

import (
	"slices"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/text"
)

// queryFor puts a key in place of to:me. The zero key is that of an identity that has not been made.
func queryFor(query *text.Query, me posting.Key) (_ *text.Query, possible bool) {
	if me == (posting.Key{}) {
		return query.ForNobody()
	}
	return query.For(me), true
}

// matchesFor returns the posts that a query matches if to:me stands for a key.
func matchesFor(query *text.Query, me posting.Key, posts []*posting.Record) []*posting.Record {
	query, possible := queryFor(query, me)
	if !possible {
		return nil
	}
	matcher := shard.MatchQuery(query)
	return without(posts, func(post *posting.Record) bool { return !matcher.Match(post) })
}

// formerMentions finds the deletes of the shown posts that matched only while to:me stood for other keys.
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
			then, _ := queryFor(query, former)
			p.mentioned, parts = with(p.mentioned, former), append(parts, onlyDeletes(r.among(then, authors, nobody)))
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
