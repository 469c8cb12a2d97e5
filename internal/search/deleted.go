package search

import (
	"context"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
)

// ErrDeleteUnknown is the error of a look for a delete that no quorum answered.
var ErrDeleteUnknown = api.Errorf(api.ErrUnavailable, "too few replicas answer to tell whether the post was deleted")

// DeletedAt reports whether an author has deleted a post of some moment.
func (r *Reader) DeletedAt(ctx context.Context, author posting.Key, at time.Time) (bool, error) {
	everything, _ := shard.Filter{}.Compile() // the zero filter always compiles
	home, second := shard.Author(author, shard.Posts), at.Truncate(time.Second)
	low, high := posting.FirstAt(posting.OrderAt(second)), posting.LastAt(posting.OrderAt(second.Add(time.Second-time.Microsecond)))
	isItsTombstone := func(v version) bool { return v.Kind == posting.Tombstone && api.SameMoment(v.ID.Time(), at) }
	for {
		within, cancel := r.inTime(ctx, Deadline)
		s := &scan{Reader: r, home: home, pool: r.newPool(home, everything, low, high), want: api.MaxLimit, proofs: true, giveUp: r.stuckAt(time.Now())}
		covered := s.run(within)
		cancel()
		switch {
		case len(s.pool.versions(low, func(v version) bool { return v.Author == author && isItsTombstone(v) })) > 0:
			return true, nil
		case !covered.whole():
			return false, ErrDeleteUnknown
		case covered.floor.Compare(low) <= 0:
			return false, nil
		}
		high, _ = covered.floor.Previous()
	}
}
