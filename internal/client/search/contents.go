package search

import (
	"context"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// RecordsIn returns every record of a shard and its children from high down to floor, which is zero at their end.
// ok is false unless it has come some way, and lacks none.
func (r *Reader) RecordsIn(
	ctx context.Context, in shard.Shard, high posting.ID,
) (records []*posting.Record, floor posting.ID, ok bool) {
	ctx, cancel := r.inTime(ctx, Deadline+stuckTrips*r.Endpoint.TypicalRTT()) // nobody waits for it
	defer cancel()
	everything, _ := shard.Filter{}.Compile() // the zero filter always compiles
	home := shard.Shard{Home: in.Home}
	s := &scan{Reader: r, home: home, want: api.MaxLimit, proofs: true, hints: &hints{}}
	s.pool = r.newPool(home, everything, posting.ID{}, high)
	covered := s.coverFrom(ctx, posting.ID{}, high, in)
	covered.settleGap()
	s.weighTestimony(&covered)
	records = s.pool.versions(covered.floor, func(version) bool { return true })
	return records, covered.floor, covered.progressed && !covered.doubtful
}
