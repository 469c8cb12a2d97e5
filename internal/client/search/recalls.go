package search

import (
	"context"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// RecallsBy returns an author's tombstones that came before their posts, and whether those are sure to be all.
// A caller whose deadline has no room for two tries gets one. Any other waits as long as its link needs.
func (r *Reader) RecallsBy(ctx context.Context, author posting.Key) (recalls []*posting.Record, whole bool) {
	recalls, completeness := r.recallsIn(ctx, author, posting.ID{}, shard.Top())
	return recalls, !completeness.Waits()
}

// PurgeOver returns the one with the highest epoch among an author's purges that cover an order, as far as their shard
// shows them, or nil. An announcement counts as one.
func (r *Reader) PurgeOver(ctx context.Context, author posting.Key, order uint64) (*posting.Record, wire.Completeness) {
	return r.highestPurge(ctx, author, order, 0, posting.MaxEpoch)
}

// LastEpoch returns the highest of all, and reads few purges. They are sorted by their epochs, which mostly follow each
// other. So it gallops to near the end of that run, and reads all from there.
func (r *Reader) LastEpoch(ctx context.Context, author posting.Key) (uint16, wire.Completeness) {
	var reached uint64
	for step := uint64(api.DefaultLimit); step >= api.DefaultLimit; {
		switch purge, completeness := r.highestPurge(ctx, author, 0, reached+step, reached+step); {
		case completeness.Waits():
			return 0, completeness
		case purge != nil:
			reached, step = reached+step, 2*step
		default:
			step /= 2
		}
	}
	last, completeness := r.highestPurge(ctx, author, 0, reached, posting.MaxEpoch)
	if last == nil {
		return uint16(reached), completeness
	}
	return last.ID.PurgeEpoch(), completeness
}

func (r *Reader) highestPurge(
	ctx context.Context, author posting.Key, order, from, to uint64,
) (purge *posting.Record, _ wire.Completeness) {
	recalls, completeness := r.recallsIn(ctx, author, posting.FirstAt(from), posting.LastAt(to))
	for _, recall := range recalls {
		if order < recall.ID.Until() && (purge == nil || recall.ID.PurgeEpoch() > purge.ID.PurgeEpoch()) {
			purge = recall
		}
	}
	return purge, completeness
}

func (r *Reader) recallsIn(
	ctx context.Context, author posting.Key, low, high posting.ID,
) (recalls []*posting.Record, _ wire.Completeness) {
	end, ends := ctx.Deadline()
	hurried := ends && time.Until(end) < 2*Deadline+stride{}.shorter().grace()
	home, q := shard.Author(author, shard.Recalls), quest{high: high, want: api.DefaultLimit}
	// No limit shortens a page of tombstones. So those that a failed try has glimpsed say where the next pages end.
	var glimpsed []*posting.Record
	for step := (stride{}); ; {
		if q.low = low; len(glimpsed) > q.want {
			q.low = glimpsed[q.want-1].ID
		}
		began := time.Now()
		p, covered := r.readStride(ctx, home, q, step, true)
		f := findingOf(p, covered, q)
		met := p.versions(q.low, func(v version) bool { return v.Kind == posting.Tombstone })
		sawMore := len(met) > len(glimpsed)
		below, _ := f.floor.Previous()
		switch more := f.floor.Compare(low) > 0; {
		case f.whole() && (hurried || !more):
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
