package replica

import (
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// pullPatience is how long one partner's fetch of an entry can hold up another's.
	pullPatience = 400 * time.Millisecond
	// maxArrears bounds the tags that a partner can make us remember. Beyond it, all is compared.
	maxArrears = 4 * wire.MaxChanges
)

// arrears are the entries that a partner has listed and that are not here yet. They are kept from one poll
// to the next: a partner that is too busy to send them must not be made to list them again and again.
type arrears struct {
	tags []uint64
	// backlog says that an absence left some of them.
	backlog bool
}

func (a *arrears) add(tags []uint64, backlog bool) {
	a.backlog = backlog || a.backlog && len(a.tags) > 0
	a.tags = append(a.tags, tags...)
}

// pull fetches arrears. All partners list much the same entries, and each is asked for those that no other is sending.
func (r *repairer) pull(ctx context.Context, from peerid.Peer, a *arrears) (forgotten bool, err error) {
	// This is how a write reaches the replicas that its author missed, so it does not wait behind repair.
	method, urgency, patience := wire.PullMethod, wire.Vital, pullPatience
	method.Class = transport.Publish
	if a.backlog {
		method, patience = wire.FetchMethod, idlePatience
	}
	if r.unneeded() {
		method, urgency, patience = wire.FetchMethod, wire.Spare, idlePatience
	}
	// A partner that is short of upload would have to ignore writes for it, and another may list the same entries.
	if len(a.tags) > 0 && r.Endpoint.Short(from.ID) {
		async.Sleep(ctx, pullPatience/2)
	}
	for a.tags = r.changes.unknown(a.tags); len(a.tags) > 0; a.tags = r.changes.unknown(a.tags) {
		batch := r.claimTags(a.tags, patience)
		if len(batch) == 0 {
			if !async.Sleep(ctx, patience/8) {
				return forgotten, ctx.Err()
			}
			continue
		}
		fetched, err := callWithin(ctx, r.Endpoint, method, from, wire.Fetch{Tags: batch, Urgency: urgency})
		if err == nil && int(fetched.Rest) >= len(batch) {
			err = errNoProgress
		}
		if err == nil {
			r.holdTags(batch)
			// An entry that cannot be taken, such as one dated ahead, must not block those behind it for ever.
			if _, _, err = r.take(from, &fetched, nil, false); err != nil {
				*a, forgotten = arrears{}, true
			}
		}
		r.releaseTags(batch)
		if err != nil {
			return forgotten, err
		}
		served := batch[:len(batch)-int(fetched.Rest)]
		a.tags = slices.DeleteFunc(a.tags, func(tag uint64) bool { return slices.Contains(served, tag) })
		forgotten = forgotten || fetched.Forgotten
	}
	a.tags = nil
	return forgotten, nil
}

func (r *repairer) claimTags(tags []uint64, patience time.Duration) (batch []uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	for _, tag := range tags {
		since, claimed := r.pulling[tag]
		if !claimed {
			r.pulling[tag] = now
		}
		// A late claim is not renewed, or partners that dawdle could take turns at holding it.
		if !claimed || !since.IsZero() && now.Sub(since) >= patience {
			if batch = append(batch, tag); len(batch) == pullBatch {
				break
			}
		}
	}
	return batch
}

// holdTags keeps claims from running out once their entries have come. What is left is our own sync,
// and a second fetch would only wait for the one after it.
func (r *repairer) holdTags(batch []uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, tag := range batch {
		r.pulling[tag] = time.Time{}
	}
}

func (r *repairer) releaseTags(batch []uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, tag := range batch {
		delete(r.pulling, tag)
	}
}
