package replica

import (
	"context"
	"slices"
	"sync"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Duties returns what the others count on this peer for: its seats, the ranges that it holds, and whatever else in
// its store their replicas may lack.
func (r *Replica) Duties(ctx context.Context) standing.Duties {
	t := r.table.Load()
	held := t.spansWhere((*stretch).held)
	duties, doubtful := r.reportedDuties(t)
	var asking sync.WaitGroup
	for i := range doubtful {
		c := &doubtful[i]
		asking.Go(func() { c.whole = r.holdsAllOfOurs(ctx, c.holder, c.span) })
	}
	unconfirmed := r.audit.beforeStop(ctx)
	asking.Wait()
	if _, unplaced := r.visits.firstUnplaced(); unplaced || len(unconfirmed.minus(held...)) > 0 {
		duties.Copies = append(duties.Copies, nil)
	}
	for _, c := range doubtful {
		if c.whole {
			duties.Copies[c.nth] = append(duties.Copies[c.nth], c.holder.ID)
		}
	}
	return duties
}

// doubtfulCopy is a replica's, of the nth range of some duties. Its set may have re-formed without this peer's posts,
// or this peer's disk is too full for it to follow the replica's reports.
type doubtfulCopy struct {
	span
	nth    int
	holder peerid.Peer
	whole  bool
}

func (r *Replica) reportedDuties(t *table) (duties standing.Duties, doubtful []doubtfulCopy) {
	view := r.Overlay.View()
	r.mu.Lock()
	defer r.mu.Unlock()
	duties.Sets = r.ownSets()
	for _, s := range t.stretches {
		// A table that cannot be saved keeps the bounds of earlier sets.
		for rest := (spans{s.span}); s.held() && len(rest) > 0; {
			part, replicas := rest[0], lease.Set(nil)
			if view.Covers(part.Lo) && len(view.Members) > 0 {
				replicas = setAt(view, part.Lo).Replicas()
				part = r.upToMember(part, replicas)
			}
			holders := r.partnersThat(part, hasWholeCopy)
			for _, replica := range replicas {
				if replica.ID != r.self && !slices.Contains(holders, replica.ID) {
					doubtful = append(doubtful, doubtfulCopy{span: part, nth: len(duties.Copies), holder: replica})
				}
			}
			if duties.Copies = append(duties.Copies, holders); s.Active {
				duties.Reported = append(duties.Reported, r.partnersThat(part, r.hadAllOfOurs))
			} else {
				duties.Reported = append(duties.Reported, r.lastFellows(&s))
			}
			rest = rest.minus(part)
		}
	}
	return duties, doubtful
}

// lastFellows returns those who held a stretch with this peer before its start.
func (r *Replica) lastFellows(s *stretch) (ids []peerid.ID) {
	for _, set := range append([]lease.Set{s.Named}, s.Open...) {
		for _, holder := range set[:min(len(set), window)] {
			if holder.ID != r.self {
				ids = append(ids, holder.ID)
			}
		}
	}
	return ids
}

// partnersThat needs Replica.mu.
func (r *Replica) partnersThat(s span, say func(*wire.Stretch) bool) (ids []peerid.ID) {
	for id, p := range r.partners {
		if p.reportsAllOf(s, say) && !p.source.lying() {
			ids = append(ids, id)
		}
	}
	return ids
}

func hasWholeCopy(s *wire.Stretch) bool { return s.Leased && hadWholeCopy(s) }

func hadWholeCopy(s *wire.Stretch) bool { return !s.Bare && wire.CompletenessOf(&s.History).IsWhole() }

// hadAllOfOurs is for a partner that cannot be asked.
func (r *Replica) hadAllOfOurs(s *wire.Stretch) bool {
	return hasFirstCopy(s) && len(s.History.Owed) == 0 && !s.History.Loss.Misses(r.self)
}

// reportedWhole returns the stretches in which whole replicas make a quorum with this peer, or none is possible.
func (r *Replica) reportedWhole() spans {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.table.Load().spansWhere(func(s *stretch) bool {
		replicas := s.Named.Replicas()
		whole := quorum.Count(replicas, func(replica peerid.Peer) bool {
			p := r.partners[replica.ID]
			return replica.ID == r.self || p != nil && p.silent == 0 && p.reportsAllOf(s.span, hadWholeCopy)
		})
		return s.held() && s.Fresh(r.Clock.Elapsed()) && (whole >= ring.Quorum || len(replicas) < ring.Quorum)
	})
}

// forCheck bounds one round of asking whether a copy is needed.
func (r *Replica) forCheck(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, max(pollTimeout, 6*r.Endpoint.TypicalRTT()))
}

// holdsAllOfOurs asks a replica whether it needs this peer's copy of a span.
// Asking again follows up the same comparison.
func (r *Replica) holdsAllOfOurs(ctx context.Context, replica peerid.Peer, s span) bool {
	ctx, cancel := r.forCheck(ctx)
	defer cancel()
	bring := wire.Bring{Span: s, Checking: true}
	reply, err := wire.BringMethod.Call(ctx, r.Endpoint, replica, wire.Request[wire.Bring]{Body: bring})
	holds := reply.Body.Done && len(reply.Body.Lacking) <= wire.MaxLacking && r.audit.hasRestored(reply.Body.Lacking)
	return err == nil && reply.Serving && holds && len(reply.Set) > 0 && r.upToMember(s, reply.Set) == s
}

// Shortage is a range of which some replicas have no whole copy yet.
type Shortage struct {
	wire.Span
	Copies, Replicas int
}

// Shortage returns the range with the fewest copies, of those that this peer stores and some replica has yet to copy.
func (r *Replica) Shortage() (worst Shortage, found bool) {
	if s, found := r.visits.firstUnplaced(); found {
		return Shortage{s, 0, ring.Replicas}, true
	}
	if unconfirmed := r.audit.left().minus(r.reportedWhole()...); len(unconfirmed) > 0 {
		return Shortage{unconfirmed[0], 0, ring.Replicas}, true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.Clock.Elapsed()
	for _, s := range r.table.Load().stretches {
		replicas := s.Named.Replicas()
		copies := quorum.Count(replicas, func(replica peerid.Peer) bool {
			p := r.partners[replica.ID]
			return p != nil && p.reportsAllOf(s.span, hasFirstCopy) || replica.ID == r.self && s.lately(now)
		})
		if s.held() && copies < len(replicas) && (!found || copies < worst.Copies) {
			worst, found = Shortage{s.span, copies, len(replicas)}, true
		}
	}
	return worst, found
}

// hasFirstCopy also holds while a replica waits a moment for its lease, under a new set or after a restart.
func hasFirstCopy(s *wire.Stretch) bool { return !s.Bare && (s.Leased || s.History.Rooted) }

// ownSets returns the sets that this peer is in, and that it or a replica has yet to retire.
func (r *Replica) ownSets() (own [][]peerid.Peer) {
	note := func(sets ...lease.Set) {
		for _, set := range sets {
			sets = append(slices.Clip(sets), set.Replicas())
		}
		for _, set := range sets {
			if set.Has(r.self) && !set.IsPool() && !slices.ContainsFunc(own, func(known []peerid.Peer) bool { return set.Same(known) }) {
				own = append(own, set)
			}
		}
	}
	for _, s := range r.table.Load().stretches {
		if note(s.Named); !s.held() {
			continue
		}
		note(s.Open...)
		// A peer that has been pushed out of the stretch never retires its sets, so only the replicas matter.
		for _, replica := range s.Named {
			if p := r.partners[replica.ID]; p != nil && p.silent == 0 {
				note(p.openOn(s.span)...)
			}
		}
	}
	return own
}

func (p *partner) openOn(s span) (open []lease.Set) {
	for i := range p.stretches {
		if _, hit := overlap(p.stretches[i].Span, s); hit {
			open = append(open, p.stretches[i].History.Open...)
		}
	}
	return open
}

// leasedOn reports whether the partner last had a lease on all of a span.
func (p *partner) leasedOn(s span) bool {
	return p.reportsAllOf(s, func(reported *wire.Stretch) bool { return reported.Leased })
}

// reportsAllOf reports whether the partner last said something of every part of a span.
func (p *partner) reportsAllOf(s span, says func(*wire.Stretch) bool) bool {
	rest := spans{s}
	for i := range p.stretches {
		if says(&p.stretches[i]) {
			rest = rest.minus(p.stretches[i].Span)
		}
	}
	return len(rest) == 0
}
