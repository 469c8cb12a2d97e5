package replica

import (
	"context"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/net/upload"
	"github.com/murmur-search/murmur/internal/proto/reconcile"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// repairWork believes a claim of urgency only from a neighbour.
func (r *Replica) repairWork(from peerid.Peer, urgency wire.Urgency) upload.Work {
	if urgency != wire.Spare && !r.nearby(from) {
		urgency = wire.Spare
	}
	switch {
	case urgency == wire.Spare:
		return upload.Work{Share: upload.Spare}
	case r.canWait(urgency):
		return upload.Work{Share: upload.Needed}
	}
	// At a swamped peer Vital's own share is a trickle, and a lease waits for it. So Copying pays too.
	return upload.Work{Share: r.Endpoint.ShareOr(upload.Vital, upload.Copying)}
}

// canWait reports whether repair is to have only the upload that is left. A backlog takes all that it is given, so
// in any other share it marks every answer, and writers then go at their least pace until it has drained.
func (r *Replica) canWait(urgency wire.Urgency) bool {
	return urgency < wire.Returning || urgency == wire.Returning && !r.Endpoint.PressedByReaders()
}

// serveRepair handles the requests for copies.
func (r *Replica) serveRepair() {
	compare, fetch := wire.CompareMethod, wire.FetchMethod
	compare.Sort = func(from peerid.Peer, request *reconcile.Request) upload.Work {
		return r.repairWork(from, request.Urgency)
	}
	fetch.Sort = func(from peerid.Peer, request *wire.Fetch) upload.Work { return r.repairWork(from, request.Urgency) }
	compare.Handle(r.Endpoint, func(_ context.Context, _ peerid.Peer, request reconcile.Request) (reconcile.Reply, error) {
		return r.index.Answer(request)
	})
	fetch.Handle(r.Endpoint, func(_ context.Context, _ peerid.Peer, request wire.Fetch) (wire.Fetched, error) {
		return r.supply(request)
	})
	wire.PullMethod.Handle(r.Endpoint, func(_ context.Context, _ peerid.Peer, request wire.Fetch) (wire.Fetched, error) {
		return r.supply(wire.Fetch{Tags: request.Tags})
	})
}

// nearby reports whether a caller's place is close enough to ours for it to need our data.
func (r *Replica) nearby(p peerid.Peer) bool {
	self, _ := r.Overlay.Self()
	view, at := r.Overlay.View(), r.Rules.Position(r.Overlay.Caller(p))
	ahead, behind := view.Successors(self.Pos, lease.RollLength), view.Predecessors(self.Pos, lease.RollLength)
	return len(ahead) < lease.RollLength || len(behind) < lease.RollLength ||
		at-self.Pos <= ahead[lease.RollLength-1].Pos-self.Pos || self.Pos-at <= self.Pos-behind[lease.RollLength-1].Pos
}

// supply reads as many of the requested entries as fit in a reply.
func (r *Replica) supply(request wire.Fetch) (fetched wire.Fetched, err error) {
	if len(request.Tags) > wire.MaxFetchKeys || len(request.Keys) > wire.MaxFetchKeys {
		return fetched, transport.ErrTooLarge
	}
	size := 0
	var rests []uint16 // what Rest is if the reply ends before each entry
	add := func(key, value []byte, rest int) bool {
		if size += len(key) + len(value); size > wire.MaxFetchBytes {
			fetched.Rest = uint16(rest)
			return false
		}
		fetched.Entries, rests = append(fetched.Entries, wire.Abridge(shard.Key(key), value)), append(rests, uint16(rest))
		return true
	}
	keys := request.Keys
	for _, tag := range request.Tags {
		key, known := r.changes.key(tag)
		keys, fetched.Forgotten = append(keys, key), fetched.Forgotten || !known
	}
	err = r.Store.View(func(tx store.Reader) error {
		for i, key := range keys {
			if value := tx.Get(store.Postings, key[:]); value != nil && !add(key[:], value, len(keys)-i) {
				break
			}
		}
		if len(keys) == 0 && len(request.From) > 0 && len(request.To) > 0 {
			tx.Ascend(store.Postings, request.From, request.To, func(k, v []byte) bool { return add(k, v, 1) })
		}
		return nil
	})
	if fit := r.addDuties(&fetched); fit < len(fetched.Entries) {
		fetched.Entries, fetched.Rest = fetched.Entries[:fit], rests[fit]
	}
	return fetched, err
}
