package search

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// ErrDeleteUnknown is the error of a look for a delete that no quorum answered.
var ErrDeleteUnknown = api.Errorf(api.ErrUnavailable, "too few replicas answer to tell whether the post was deleted")

// FindInTurn is Find for one of many looks that are made at once, which together must not flood the link.
func (r *Reader) FindInTurn(ctx context.Context, home shard.Shard, id posting.ID) (found *posting.Record, sure bool) {
	r.streamPace().pay(ctx, 1, 1)
	return r.Find(ctx, home, id)
}

// DeletedAt gives the posts of some moment that an author has deleted, some perhaps twice. It ends with an error if there may be more.
// unit is the coarsest for api.SameMoment.
func (r *Reader) DeletedAt(
	ctx context.Context, author posting.Key, at time.Time, unit time.Duration,
) iter.Seq2[posting.ID, error] {
	return r.idsAt(ctx, author, at, unit, posting.Tombstone)
}

// MadeAt is DeletedAt for the posts of one microsecond, whether they are deleted or not.
func (r *Reader) MadeAt(ctx context.Context, author posting.Key, at time.Time) iter.Seq2[posting.ID, error] {
	return r.idsAt(ctx, author, at, time.Microsecond, posting.Tombstone, posting.Post)
}

func (r *Reader) idsAt(
	ctx context.Context, author posting.Key, at time.Time, unit time.Duration, kinds ...posting.Kind,
) iter.Seq2[posting.ID, error] {
	start := at.Truncate(unit)
	low := posting.FirstAt(posting.OrderAt(start))
	top := posting.LastAt(posting.OrderAt(start.Add(unit - time.Microsecond)))
	isWanted := func(v version) bool {
		return v.Author == author && slices.Contains(kinds, v.Kind) && api.SameMoment(v.ID.Time(), at, unit)
	}
	return func(yield func(posting.ID, error) bool) {
		for high := top; ; {
			r.streamPace().pay(ctx, ring.Quorum, api.MaxLimit) // an import makes dozens of these at once
			p, f, _ := r.readAuthor(ctx, author, &quest{low: low, high: high}, true)
			for _, v := range p.versions(low, isWanted) {
				if !yield(v.ID, nil) {
					return
				}
			}
			if !f.sure() {
				yield(posting.ID{}, ErrDeleteUnknown)
				return
			}
			if f.floor.Compare(low) <= 0 {
				return
			}
			high, _ = f.floor.Previous()
		}
	}
}

// PostsAt returns an author's posts of one second, and whether those are sure to be all.
func (r *Reader) PostsAt(ctx context.Context, author posting.Key, at time.Time) (posts []*posting.Record, whole bool) {
	start := at.Truncate(time.Second)
	q := quest{low: posting.FirstAt(posting.OrderAt(start)), high: posting.LastAt(posting.OrderAt(start) + 999_999)}
	for {
		_, f, _ := r.readAuthor(ctx, author, &q, false)
		page, next := f.page(q)
		if posts = append(posts, page...); next == nil || !f.sure() {
			return posts, f.whole()
		}
		q.high = *next
	}
}
