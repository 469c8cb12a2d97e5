package search

import (
	"context"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
)

// RecallsBy returns an author's tombstones that came before their posts, and whether those are sure to be all.
func (r *Reader) RecallsBy(ctx context.Context, author posting.Key) (recalls []*posting.Record, whole bool) {
	ctx, cancel := r.patiently(ctx, stride{})
	defer cancel()
	everything, _ := shard.Filter{}.Compile() // the zero filter always compiles
	home := shard.Author(author, shard.Recalls)
	s := &scan{
		Reader: r, home: home, pool: r.newPool(home, everything, posting.ID{}, shard.Top()),
		want: api.DefaultLimit, proofs: true, giveUp: r.stuckAt(time.Now()),
	}
	covered := s.run(ctx)
	return s.pool.versions(posting.ID{}, func(v version) bool { return v.Kind == posting.Tombstone }), covered.whole()
}
