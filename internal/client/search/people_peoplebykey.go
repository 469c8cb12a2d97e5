package search

import (
	"context"
	"slices"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot"
)

// A rename between two pages can move a person to any rank of any list, but not to another key. So a cursor names
// everyone who was given by rank, and a search of several pages ends by giving all others in the order of their keys.

// fillByKey is fill for that last part. It reads all lists as one.
func (s *peopleSearch) fillByKey(ctx context.Context) (more bool) {
	passed := s.at.giving(s.page, s.muted)
	held := s.seenAmong(passed.given)
	parts := make([]finder, len(s.lists))
	for i, list := range s.lists {
		parts[i] = s.byKey(list, passed.gave)
	}
	for {
		f := union(parts, whole)(ctx, quest{high: s.at.high, want: s.limit - len(s.page) + len(s.muted) + 1, held: held})
		for i, before := range s.accounts {
			if before.State != api.Missing {
				s.accounts[i] = f.shards[slices.IndexFunc(f.shards, func(a api.ShardAnswer) bool { return a.Term == before.Term })]
			}
		}
		s.partial, s.unsure = s.partial || !f.whole(), !f.sure()
		for _, p := range f.results {
			if !s.add(p) {
				s.at.high = p.ID
				return true
			}
		}
		below, ok := f.floor.Previous()
		if s.at.high = below; !ok || !f.whole() {
			return ok
		}
	}
}

// byKey finds the people of a list in the order of their keys, apart from some.
func (r *Reader) byKey(list shard.List, hidden func(posting.Key) bool) finder {
	return func(ctx context.Context, q quest) finding {
		pool := r.newPool(list.Shard, list.ByKey(), q.low, q.high)
		pool.upgrade, pool.hidden = r.newestSeen, hidden
		s := r.scanFor(list.Shard, pool, q)
		s.slack = hot.PageSlack
		covered := s.run(ctx)
		f := findingOf(pool, covered, q)
		f.shards = []api.ShardAnswer{shardAnswer(list.Term, covered)}
		return f
	}
}
