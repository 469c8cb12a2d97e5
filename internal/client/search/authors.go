package search

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/follows"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/data/text"
)

const (
	// The shards of up to fewAuthors cost no more than trying a word's would.
	fewAuthors = 4
	// authorsPerRead is how many authors' shards can be asked for the price of one of a word's, which is sent them all.
	authorsPerRead = 5
)

// among finds a query's posts by any of some authors. A word's replicas can filter by author, which takes one
// shard unless the word is common. Once that would cost more than the authors' own shards, those give the rest.
func (r *Reader) among(query *text.Query, authors []posting.Key, muted func(posting.Key) bool) finder {
	if len(authors) == 1 {
		own := query.By(authors[0])
		thrifty, quick := r.oneAuthor(own, muted), r.oneQuery(shard.MatchQuery(own), query, muted)
		return func(ctx context.Context, q quest) finding {
			if follows.IsForCircle(ctx) { // whose lists are read by the hundred
				return thrifty(ctx, q)
			}
			return quick(ctx, q)
		}
	}
	parts, wanted := make([]finder, len(authors)), map[posting.Key]bool{}
	form, hasWords := query.String(), len(query.Terms())+len(query.Choices()) > 0
	for i, author := range authors {
		parts[i], wanted[author] = r.oneAuthor(query.By(author), muted), true
		if len(authors) > fewAuthors && !muted(author) {
			parts[i] = r.keepingPages(author, form, !hasWords && !query.Narrows(), parts[i])
		}
		if i > 0 { // the first accounts for the query's words
			parts[i] = unlessOver(parts[i], author)
		}
	}
	byAuthor := union(parts, func(want int) int {
		if len(authors) <= fewAuthors {
			return want
		}
		return likelyShare(want, len(authors))
	})
	if len(authors) <= fewAuthors || !hasWords {
		return byAuthor
	}
	hidden := func(k posting.Key) bool { return !wanted[k] || muted(k) }
	byWord := r.oneQuery(shard.MatchAmong(query, authors), query, hidden)
	return firstWhileCheap(byWord, 1+len(authors)/authorsPerRead, byAuthor)
}

// firstWhileCheap stops the first of two ways to find the same posts when it would read more than some shards, and goes on by the second.
func firstWhileCheap(first finder, shards int, second finder) finder {
	return func(ctx context.Context, q quest) finding {
		cheap, tooDear := context.WithCancel(ctx)
		defer tooDear()
		var reads atomic.Int32
		counted := q
		counted.reading = func() {
			if int(reads.Add(1)) > shards {
				tooDear()
			} else if q.reading != nil {
				q.reading()
			}
		}
		f := first(cheap, counted)
		if f.whole() || ctx.Err() != nil {
			return f
		}
		if f.sure() {
			q.high, _ = f.floor.Previous()
			q.want = max(q.want-len(f.results), 1)
		}
		rest := second(ctx, q)
		accounts := slices.Clone(f.shards)
		switch {
		case !rest.sure():
			// Some authors' posts would only be taken for all, and paged past. The first way can go on from its cursor.
			return f
		case f.sure():
			f = f.followedBy(rest)
		default:
			f = rest
		}
		for i, a := range accounts {
			if a.State == api.Missing && cheap.Err() != nil {
				accounts[i] = skipped(shard.Term{Name: a.Term}) // it was not waited for
			} else {
				accounts[i].Covered = a.State == api.Missing
			}
		}
		f.shards = onePerTerm(append(accounts, rest.shards...))
		return f
	}
}

// oneAuthor reads only an author's shard, and thriftily, since it is one of many.
func (r *Reader) oneAuthor(query *text.Query, muted func(posting.Key) bool) finder {
	return func(ctx context.Context, q quest) finding {
		matcher, home := shard.MatchQuery(query), shard.From(*query.From, shard.Posts)
		f, covered := nothing(q), (*coverage)(nil)
		isAnothers := q.only != nil
		q.only = without(q.only, func(id posting.ID) bool { return !id.By(*query.From) })
		isAnothers = isAnothers && len(q.only) == 0
		q.held = without(q.held, func(held *posting.Record) bool { return held.Author != *query.From })
		isMuted := muted(*query.From)
		needed := !isAnothers && (!isMuted || len(q.held) > 0) // for the deletes and edits of those
		if sent := byAnyone(query); needed && r.poolFor(home.Shard, sent, query, q) != nil {
			p, c := r.scanAuthor(ctx, home.Shard.Home, func() *scan {
				s := r.scanFor(home.Shard, r.poolFor(home.Shard, sent, query, q), q)
				s.crowded = true
				return s
			})
			if f, covered = findingOf(p, c, q), &c; isMuted {
				f = f.hidden()
			}
		}
		for _, term := range matcher.Terms() {
			if term == home && covered != nil {
				f.shards = append(f.shards, shardAnswer(term, *covered))
			} else {
				f.shards = append(f.shards, skipped(term))
			}
		}
		f.shards = append(f.shards, unreadSpellings(query)...)
		return f
	}
}

// unlessOver does no more than list an author's shard as missing once time is up, since a thousand may be left then.
func unlessOver(find finder, author posting.Key) finder {
	return func(ctx context.Context, q quest) finding {
		if ctx.Err() == nil {
			return find(ctx, q)
		}
		return finding{floor: q.low, shards: []api.ShardAnswer{shardAnswer(shard.From(author, shard.Posts), coverage{})}}
	}
}

// byAnyone leaves the author out of a query. Their own shard needs no telling, and the key would be a quarter of each request.
func byAnyone(query *text.Query) *shard.Matcher {
	switch {
	case len(query.Terms())+len(query.Choices()) > 0:
		anyones := *query
		anyones.From = nil
		return shard.MatchQuery(&anyones)
	case query.Narrows():
		return shard.MatchQuery(query) // exclusions and traits alone are no query
	}
	feed, _ := shard.Filter{Mode: shard.Feed}.Compile() // this mode always compiles
	return feed
}
