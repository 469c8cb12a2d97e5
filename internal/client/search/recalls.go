package search

import (
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// RecallsBy returns an author's tombstones that came before their posts, and whether those are sure to be all.
// A caller whose deadline has no room for two tries gets one. Any other waits as long as its link needs.
func (r *Reader) RecallsBy(ctx context.Context, author posting.Key) (recalls []*posting.Record, whole bool) {
	recalls, completeness := r.recallsFrom(ctx, author, shard.Top(), func(*posting.Record) bool { return false })
	return recalls, !completeness.Waits()
}

// EpochOver returns the highest epoch of an author's purges that cover an order, as far as their shard shows them.
// They are sorted by their epochs, so it reads only down to that one.
func (r *Reader) EpochOver(
	ctx context.Context, author posting.Key, order uint64,
) (epoch uint16, completeness wire.Completeness) {
	covers := func(recall *posting.Record) bool { return order < recall.ID.Until() }
	recalls, completeness := r.recallsFrom(ctx, author, posting.LastAt(posting.MaxEpoch), covers)
	for _, recall := range recalls {
		if covers(recall) {
			epoch = max(epoch, recall.ID.PurgeEpoch())
		}
	}
	return epoch, completeness
}

// recallsFrom reads downwards from an ID, and ends after a page that has a wanted one.
func (r *Reader) recallsFrom(
	ctx context.Context, author posting.Key, high posting.ID, isWanted func(*posting.Record) bool,
) (recalls []*posting.Record, _ wire.Completeness) {
	end, ends := ctx.Deadline()
	hurried := ends && time.Until(end) < 2*Deadline+stride{}.shorter().grace()
	home, q := shard.Author(author, shard.Recalls), quest{high: high, want: api.DefaultLimit}
	// No limit shortens a page of tombstones. So those that a failed try has glimpsed say where the next pages end.
	var glimpsed []*posting.Record
	for step := (stride{}); ; {
		if q.low = (posting.ID{}); len(glimpsed) > q.want {
			q.low = glimpsed[q.want-1].ID
		}
		began := time.Now()
		p, covered := r.readStride(ctx, home, q, step, true)
		f := findingOf(p, covered, q)
		met := p.versions(q.low, func(v version) bool { return v.Kind == posting.Tombstone })
		sawMore := len(met) > len(glimpsed)
		switch below, more := f.floor.Previous(); {
		case f.whole() && (hurried || !more), f.sure() && slices.ContainsFunc(from(met, f.floor), isWanted):
			return append(recalls, met...), wire.AllBut(covered.gap)
		case hurried || f.sure() && !more:
			return append(recalls, met...), wire.Completeness{}
		case f.sure():
			recalls, q.high = append(recalls, from(met, f.floor)...), below
			glimpsed = glimpsed[len(from(glimpsed, f.floor)):]
		case !sawMore && step.size() == 1 || !r.lackedTime(ctx, home, began):
			return append(recalls, met...), wire.Completeness{}
		case sawMore:
			glimpsed, step = met, step.shorter()
		default:
			step = step.shorter()
		}
	}
}

// lackedTime is mayBeTooLong for pages that every replica sends in full, so that none at all may have come.
func (r *Reader) lackedTime(ctx context.Context, home shard.Shard, began time.Time) bool {
	online := r.Endpoint.Unanswered() <= time.Since(began)
	return online && time.Since(began) >= stuckAfter && r.givesEmptyPage(ctx, home)
}
