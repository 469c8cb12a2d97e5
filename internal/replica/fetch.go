package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

const (
	callTimeout = 4 * time.Second
	// pullPatience is how long one partner's fetch of an entry can hold up another's.
	pullPatience = 400 * time.Millisecond
	// pullBatch is about as many entries as a reply holds, so that other partners can send the rest.
	pullBatch = 48
	// bulkAbove is the number of entries above which a copy is logged as a span.
	bulkAbove = 8
)

var (
	errNoProgress = errors.New("a neighbour's reply gets no further")
	errFalseEntry = errors.New("a neighbour has sent a false entry")
)

// pull fetches the entries with these tags that are not here yet. All partners list much the same
// ones, and each is asked for those that no other is sending. A backlog is what an absence left.
func (r *Replica) pull(ctx context.Context, from transport.Peer, tags []uint64, backlog bool) (forgotten bool, err error) {
	// This is how a write reaches the replicas that its author missed, so it does not wait behind repair.
	method, patience := wire.PullMethod, pullPatience
	method.Class = transport.Publish
	if backlog {
		method, patience = wire.FetchMethod, idlePatience
	}
	for tags = r.changes.unknown(tags); len(tags) > 0; tags = r.changes.unknown(tags) {
		batch := r.claimTags(tags, patience)
		if len(batch) == 0 {
			if !quorum.Sleep(ctx, patience/8) {
				return false, ctx.Err()
			}
			continue
		}
		fetched, err := callWithin(ctx, r.Endpoint, method, from, wire.Fetch{Tags: batch, Urgency: wire.Vital})
		if err == nil && int(fetched.Rest) >= len(batch) {
			err = errNoProgress
		}
		if err == nil {
			_, _, err = r.take(from, fetched.Entries, false)
		}
		r.releaseTags(batch)
		if err != nil {
			return false, err
		}
		served := batch[:len(batch)-int(fetched.Rest)]
		tags = slices.DeleteFunc(tags, func(tag uint64) bool { return slices.Contains(served, tag) })
		forgotten = forgotten || fetched.Forgotten
	}
	return forgotten, nil
}

func (r *Replica) claimTags(tags []uint64, patience time.Duration) (batch []uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.repairs.pulling == nil {
		r.repairs.pulling = map[uint64]time.Time{}
	}
	now := time.Now()
	for _, tag := range tags {
		since, claimed := r.repairs.pulling[tag]
		if !claimed {
			r.repairs.pulling[tag] = now
		}
		// A late claim is not renewed, or partners that dawdle could take turns at holding it.
		if !claimed || now.Sub(since) >= patience {
			if batch = append(batch, tag); len(batch) == pullBatch {
				break
			}
		}
	}
	return batch
}

func (r *Replica) releaseTags(batch []uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, tag := range batch {
		delete(r.repairs.pulling, tag)
	}
}

// take verifies and keeps what a neighbour has sent. It returns the last key, and how many entries were new.
func (r *Replica) take(from transport.Peer, stock wire.Stock, copied bool) (last shard.Key, kept int, err error) {
	entries, t := make([]shard.Entry, 0, len(stock)), r.table.Load()
	for _, stocked := range stock {
		e, err := stocked.Entry()
		wanted := false
		if err == nil {
			last = e.Key()
			wanted, err = r.examine(&e, last, from.ID, t)
		}
		if err != nil {
			if !errors.Is(err, posting.ErrFuture) && !errors.Is(err, errTooManyOffers) {
				r.Overlay.Distrust(from.ID)
				err = errors.Join(errFalseEntry, err)
			}
			return last, 0, err
		}
		if wanted {
			entries = append(entries, e)
		}
	}
	return last, len(entries), r.keep(entries, copied && len(entries) > bulkAbove)
}

// examine verifies an entry from a neighbour, unless it is of no use here.
func (r *Replica) examine(e *shard.Entry, key shard.Key, from transport.ID, t *table) (wanted bool, err error) {
	at, _ := shard.SplitKey(key[:])
	if t.at(at) == nil || r.lapsed(e.Record) {
		return false, nil
	}
	if held, _ := r.stored(key); held != nil && (e.Record == nil || held.Sum() == e.Record.Sum) {
		return false, nil
	}
	if err := e.Check(); err != nil {
		return false, err
	}
	if e.Record == nil {
		return r.seconded(*e, from, t.at(at))
	}
	if r.confirmed.drained(shard.Tag(key, e.Record.Sum)) {
		return false, nil
	}
	return true, r.Verifier.Verify(e.Record)
}

func callWithin[Req, Rep any](ctx context.Context, e *transport.Endpoint, method transport.Method[Req, Rep], to transport.Peer, request Req) (Rep, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return method.Call(ctx, e, to, request)
}
