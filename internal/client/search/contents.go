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
	s := r.scanOfAll(in, high, api.MaxLimit)
	covered := s.coverFrom(ctx, posting.ID{}, high, in)
	covered.settleGap()
	s.weighTestimony(&covered)
	records = s.pool.versions(covered.floor, func(version) bool { return true })
	return records, covered.floor, covered.progressed && !covered.doubtful
}

// scanOfAll returns a scan for any records of a shard's term, with every shadow in full.
func (r *Reader) scanOfAll(in shard.Shard, high posting.ID, want int) *scan {
	everything, _ := shard.Filter{}.Compile() // the zero filter always compiles
	home := shard.Shard{Home: in.Home}
	p := r.newPool(home, everything, posting.ID{}, high)
	return &scan{Reader: r, home: home, pool: p, want: want, proofs: true, hints: &hints{}}
}
