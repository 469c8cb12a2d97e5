package replica

import (
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/lease"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/reconcile"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

const (
	// precedence is how long a request keeps less urgent ones waiting: long enough for its next.
	precedence = 400 * time.Millisecond
	// maxYield bounds that wait, so that a false claim of urgency slows others but cannot stop them.
	maxYield = time.Second
	// spareHeadroom is the share of the upload budget that must be unspent for a spare copy to be served.
	spareHeadroom = 0.75
	yieldStep     = 50 * time.Millisecond
)

// awaitTurn holds a request of repair back behind more urgent ones. A spare copy also waits for,
// and is refused without, upload that nothing else wants.
func (r *Replica) awaitTurn(ctx context.Context, from transport.Peer, urgency wire.Urgency) error {
	if urgency = min(urgency, wire.Vital); urgency != wire.Spare && !r.nearby(from) {
		urgency = wire.Spare
	}
	for start := time.Now(); ; {
		r.mu.Lock()
		r.served[urgency] = time.Now()
		outranked := slices.ContainsFunc(r.served[urgency+1:], func(at time.Time) bool { return time.Since(at) < precedence })
		r.mu.Unlock()
		scarce, overdue := urgency == wire.Spare && r.Endpoint.Headroom() < spareHeadroom, time.Since(start) >= maxYield
		if !scarce && (!outranked || overdue) {
			return nil
		}
		if overdue || !quorum.Sleep(ctx, yieldStep) {
			return transport.ErrBusy
		}
	}
}

// nearby reports whether a peer's place is close enough to ours for it to need our data.
func (r *Replica) nearby(p transport.Peer) bool {
	self, _ := r.Overlay.Self()
	view, at := r.Overlay.View(), r.Rules.Position(p)
	ahead, behind := view.Successors(self.Pos, lease.RollLength), view.Predecessors(self.Pos, lease.RollLength)
	return len(ahead) < lease.RollLength || len(behind) < lease.RollLength ||
		at-self.Pos <= ahead[lease.RollLength-1].Pos-self.Pos || self.Pos-at <= self.Pos-behind[lease.RollLength-1].Pos
}

func (r *Replica) serveCompare(ctx context.Context, from transport.Peer, request reconcile.Request) (reconcile.Reply, error) {
	if err := r.awaitTurn(ctx, from, request.Urgency); err != nil {
		return reconcile.Reply{}, err
	}
	return r.index.Answer(request)
}

func (r *Replica) serveFetch(ctx context.Context, from transport.Peer, request wire.Fetch) (wire.Fetched, error) {
	if err := r.awaitTurn(ctx, from, request.Urgency); err != nil {
		return wire.Fetched{}, err
	}
	return r.supply(request)
}

func (r *Replica) servePull(_ context.Context, _ transport.Peer, request wire.Fetch) (wire.Fetched, error) {
	return r.supply(wire.Fetch{Tags: request.Tags})
}

// supply reads as many of the requested entries as fit in a reply.
func (r *Replica) supply(request wire.Fetch) (fetched wire.Fetched, err error) {
	if len(request.Tags) > wire.MaxFetchKeys || len(request.Keys) > wire.MaxFetchKeys {
		return fetched, transport.ErrTooLarge
	}
	size := 0
	add := func(key, value []byte) bool {
		if size += len(key) + len(value); size > wire.MaxFetchBytes {
			return false
		}
		fetched.Entries = append(fetched.Entries, wire.Abridge(shard.Key(key), value))
		return true
	}
	keys := request.Keys
	for _, tag := range request.Tags {
		key, known := r.changes.key(tag)
		keys, fetched.Forgotten = append(keys, key), fetched.Forgotten || !known
	}
	err = r.Store.View(func(tx store.Reader) error {
		for i, key := range keys {
			if value := tx.Get(store.Postings, key[:]); value != nil && !add(key[:], value) {
				fetched.Rest = uint16(len(keys) - i)
				break
			}
		}
		if len(keys) == 0 && len(request.From) > 0 && len(request.To) > 0 {
			tx.Ascend(store.Postings, request.From, request.To, func(k, v []byte) bool {
				if !add(k, v) {
					fetched.Rest = 1
				}
				return fetched.Rest == 0
			})
		}
		return nil
	})
	return fetched, err
}
