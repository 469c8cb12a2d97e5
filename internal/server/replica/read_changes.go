package replica

import (
	"bytes"
	"context"
	"math"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// listingWork is the matching that one list of changes is worth: 20 ms.
const listingWork text.Work = 2_000_000

// arrival is an entry that was stored some time ago.
type arrival struct {
	key shard.Key
	age time.Duration
	// place is its sequence number in the log.
	place uint64
}

// arrivals returns what has been stored at a position within some span, newest first.
// Nothing is left out that is younger than reach. A bulk copy ends the list, since the log does not name its entries.
func (l *changelog) arrivals(
	ctx context.Context, at ring.Position, within time.Duration,
) (found []arrival, reach time.Duration, err error) {
	l.mu.Lock()
	open, end := slices.Clone(l.open), l.first+uint64(len(l.changes))
	l.mu.Unlock()
	for _, b := range open {
		if !async.Await(ctx, b.done) {
			return nil, 0, ctx.Err()
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	now, here := time.Now(), spans{{Lo: at, Hi: at}}
	if reach = min(changesKept, now.Sub(l.began)); len(l.changes) == maxChangesKept {
		reach = min(reach, now.Sub(l.changes[0].at))
	}
	for i, c := range slices.Backward(l.changes[:max(end, l.first)-l.first]) {
		age := now.Sub(c.at)
		if age > within {
			break
		}
		if !here.overlaps(c.span) {
			continue
		}
		if c.tag == 0 {
			return found, min(reach, age), nil
		}
		if key, synced := l.synced[c.tag]; synced {
			found = append(found, arrival{key, age, l.first + uint64(i)})
		}
	}
	return found, reach, nil
}

// listChanges adds to a reply what a Watch asks about a shard.
func (r *Replica) listChanges(
	ctx context.Context, s shard.Shard, matcher *shard.Matcher, request *wire.Watch, reply *wire.Watching,
) error {
	arrivals, reach, err := r.changes.arrivals(ctx, s.Position(), request.Span())
	if err != nil {
		return err
	}
	reply.EndAt(reach, request)
	now, work := r.Clock.Now(), listingWork
	isFull := func() bool { return reply.IsFull() || work <= 0 }
	err = r.Store.View(func(tx store.Reader) error {
		listHanded(tx, s, reply, now)
		for _, a := range arrivals {
			if request.Below > 0 && a.place >= request.Below {
				continue
			}
			if isFull() {
				reply.Rest = a.place + 1
				reply.EndAt(a.age, request)
				break
			}
			at, id := shard.SplitKey(a.key[:])
			value := shard.Value(tx.Get(store.Postings, a.key[:]))
			switch isPrompt := id.Order() > posting.OrderAt(now.Add(-a.age-wire.LateAfter)); {
			case value == nil || !s.Has(at, value): // a hand-over has taken it, or it is another shard's
			case isWidth(id): // which the reply names as it is
			case len(value.Record()) == 0 || s.Content() != shard.Posts:
				reply.IDs = append(reply.IDs, posting.ID{})
			default:
				work -= listChange(reply, matcher, id, value, !isPrompt || !request.LateOnly)
			}
		}
		return nil
	})
	if !s.IsHome() || s.Content() != shard.Posts || reply.Handed == 0 {
		return err
	}
	for _, sent := range r.redirects.list(s, request.Span()) {
		if isFull() {
			break // which is no gap, since Handed owns up to their dates
		}
		work -= listChange(reply, matcher, sent.id, sent.value, true)
	}
	return err
}

// listChange adds a delete, an edit and, if posts are wanted, the ID of a match.
func listChange(reply *wire.Watching, matcher *shard.Matcher, id posting.ID, value shard.Value, posts bool) text.Work {
	switch raw := value.Record(); {
	case !matcher.Concerns(id):
	case posting.KindOf(raw) == posting.Tombstone:
		listDisplacing(reply, raw)
	case posting.IsEdit(raw): // a stream may have given an earlier version
		listDisplacing(reply, raw)
		fallthrough
	case posts:
		matches, spent := matcher.WeighStored(value)
		if matches {
			reply.IDs = append(reply.IDs, id)
		}
		return entryWork + spent
	}
	return 0
}

// listDisplacing adds a delete in full, and names an edit or its retraction.
func listDisplacing(reply *wire.Watching, raw []byte) {
	switch record, err := posting.Parse(raw); {
	case err != nil:
	case record.IsDelete():
		reply.Tombstones = append(reply.Tombstones, bytes.Clone(raw))
	default:
		reply.Edits = append(reply.Edits, wire.Edited{ID: record.ID, Revision: record.Revision})
	}
}

func isWidth(id posting.ID) bool {
	h, isHandover := shard.HandoverOf(id)
	return isHandover && h.Width > 0
}

// listHanded adds the lanes whose logs are to be read too, and the end of the latest hand-over below those.
// New posts in lanes draw no tips from the home.
func listHanded(tx store.Reader, s shard.Shard, reply *wire.Watching, now time.Time) {
	descendShard(tx, s, shard.Top().Next(), posting.LastAt(math.MaxUint64), func(id posting.ID, _ shard.Value) bool {
		h, _ := shard.HandoverOf(id)
		reply.Tipless = reply.Tipless || h.Width > 0 && h.Range.Last() > posting.OrderAt(now.Add(-settlesIn))
		isLatest := h.Range.Last() > posting.OrderAt(now.Add(-wire.LanesWatchedFor))
		switch {
		case h.Width == 0 || !isLatest:
			reply.Handed = h.Range.Last()
		case shard.WidthAt(reply.Lanes, h.Range.Start) == 0: // the widest comes first
			reply.Lanes = append(reply.Lanes, h)
		}
		return reply.Handed == 0
	})
}
