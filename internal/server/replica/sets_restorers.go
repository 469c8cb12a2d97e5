package replica

import (
	"context"
	"slices"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Only a member can have a shard flagged by restoring it. If this peer has never known one, its neighbours may vouch.

// inquiryInto takes a place among the visits, which bound the work that strangers cause. No visit has its span.
func inquiryInto(caller peerid.ID) visitKey { return visitKey{caller, span{Lo: 1}} }

// hearRestorer takes in what a visitor says of its restoring.
func (r *Replica) hearRestorer(request context.Context, from peerid.Peer, said *wire.Bring) {
	a, member := &r.visits.awaited, r.Overlay.Caller(from)
	known := said.Restoring && (r.lists(member) || r.Overlay.Admissible(from) && r.presenceOf(from) != wire.Stranger)
	// What it says meanwhile is kept, and counts once it is vouched for.
	if said.Restoring && !known && !a.isVouchedFor(from.ID) && r.visits.find(inquiryInto(from.ID), 0) == nil {
		ctx, inquiry := r.openVisit(request, from, inquiryInto(from.ID), 0)
		if inquiry == nil {
			return
		}
		defer async.Send(ctx, r.visits.begun, func() { r.inquire(ctx, from) })
	}
	if said.Elsewhere {
		a.hearOfHome(from.ID, said.Span.Lo, said.Restoring, said.Posts)
	} else {
		a.hear(from.ID, said.Restoring)
	}
	if known {
		signers := r.missingSigners(from.ID, said.Alibis)
		a.amend(from.ID, func(p *promise) {
			p.heeded, p.Vouched, p.Addr = true, false, member.Addr
			p.addSigners(signers)
		})
	}
	r.keepPromise(from.ID)
}

func (r *Replica) inquire(ctx context.Context, caller peerid.Peer) {
	defer r.visits.forget(inquiryInto(caller.ID))
	vouched := len(r.askNeighbours(ctx, caller)) >= vouchers
	// It may have entered the table meanwhile.
	if known := r.presenceOf(caller) != wire.Stranger; vouched || known {
		r.visits.awaited.amend(caller.ID, func(p *promise) {
			if p.heeded, p.Vouched, p.Addr = true, !known, caller.Addr; !known {
				p.BorneOut, p.Signers = false, nil
			}
		})
	} else {
		r.visits.awaited.forget(caller.ID)
	}
	r.keepPromise(caller.ID)
}

// askNeighbours returns the word of those who know a member. It waits for no more once enough of them agree.
func (r *Replica) askNeighbours(ctx context.Context, member peerid.Peer) (said []wire.Presence) {
	neighbours := r.membersAround(ctx, r.Rules.Position(member))
	for presence := range askWitnesses(ctx, r, member.ID, neighbours, wire.PresenceMethod, member) {
		if presence != wire.Stranger {
			said = append(said, presence)
		}
		if agreedPresence(said) != wire.Stranger {
			break
		}
	}
	return said
}

func agreedPresence(said []wire.Presence) wire.Presence {
	for _, presence := range said {
		if quorum.Count(said, func(p wire.Presence) bool { return p == presence }) >= vouchers {
			return presence
		}
	}
	return wire.Stranger
}

func (r *Replica) servePresence(_ context.Context, _, member peerid.Peer) (wire.Presence, error) {
	return r.presenceOf(member), nil
}

func (r *Replica) presenceOf(member peerid.Peer) wire.Presence {
	switch {
	case r.lists(member):
		return wire.Listed
	case r.Overlay.Misses(member.ID):
		return wire.Missed
	case r.Overlay.Lost(member.ID):
		return wire.LongGone
	}
	return wire.Stranger
}

// lists reports whether a peer is a member in this one's table.
func (r *Replica) lists(p peerid.Peer) bool {
	view, at := r.Overlay.View(), r.Rules.Position(p)
	isIt := func(m overlay.Member) bool { return m.ID == p.ID }
	return view.Covers(at) && slices.ContainsFunc(view.Successors(at, ring.Replicas), isIt)
}
