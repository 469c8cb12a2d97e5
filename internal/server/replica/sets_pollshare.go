package replica

import (
	"context"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/net/upload"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func (r *Replica) servePolls() {
	method := wire.PollMethod
	method.Sort, method.Leases, method.Prompts = r.sortPoll, true, true
	method.Handle(r.Endpoint, r.checkPoller)
}

// checkPoller precedes servePoll, which sends our polls of a former member to wherever that has polled from.
func (r *Replica) checkPoller(ctx context.Context, from peerid.Peer, poll wire.Poll) (wire.Polled, error) {
	known := from
	r.mu.Lock()
	if p := r.partners[from.ID]; p != nil && p.silent > 0 && !p.member {
		known = p.peer
	}
	r.mu.Unlock()
	switch {
	case known == from:
	case ctx.Err() != nil:
		return wire.Polled{}, ctx.Err() // the method is Quick, so it is run again where it may wait
	case !r.Overlay.CallerReceives(ctx, from):
		from = known
	}
	return r.servePoll(ctx, from, poll)
}

// markUrgency tells sortPoll whether a lease of some replica waits for the answer.
func (r *Replica) markUrgency(poll *wire.Poll) {
	t := r.table.Load()
	poll.Unneeded = r.unneeded() || !r.Overlay.IsMember() && t.givesWayOn(poll.Arc)
	poll.Returning = r.veteran.Load() && t.returnsOn(poll.Arc, r.self)
}

// sortPoll says what pays for an answer. A crowd of newcomers stays out of the shares on which leases depend.
//
// A share that is short refuses large answers first, and a poller that is refused has a longer list of changes coming. So what upkeep
// has no room for is paid for like the copies that the list leads to.
func (r *Replica) sortPoll(from peerid.Peer, poll *wire.Poll) upload.Work {
	// One that is ready to join is about to take some of the load.
	if poll.Unneeded && !poll.Knock || poll.Returning && r.canWait(wire.Returning) {
		return upload.Work{Share: upload.Needed}
	}
	return upload.Work{Share: r.Endpoint.ShareOr(upload.Upkeep, upload.Copying), ForLease: r.table.Load().lists(from.ID)}
}
