package replica

import (
	"slices"

	"github.com/murmur-search/murmur/internal/lease"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/standing"
	"github.com/murmur-search/murmur/internal/wire"
)

// Duties returns what the others count on this peer for.
func (r *Replica) Duties() standing.Duties {
	r.mu.Lock()
	defer r.mu.Unlock()
	duties := standing.Duties{Sets: r.ownSets()}
	for _, s := range r.table.Load().stretches {
		if !s.held() {
			continue
		}
		// Only a lease shows that a copy is whole.
		var holders []peerid.ID
		for id, p := range r.partners {
			if p.leasedOn(s.span) && !p.source.lying() {
				holders = append(holders, id)
			}
		}
		duties.Copies = append(duties.Copies, holders)
	}
	return duties
}

// Shortage is a range of which some replicas have no whole copy yet.
type Shortage struct {
	wire.Span
	Copies, Replicas int
}

// Shortage returns the range with the fewest copies, of those that this peer holds and some replica has yet to copy.
func (r *Replica) Shortage() (worst Shortage, found bool) {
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
func hasFirstCopy(s *wire.Stretch) bool { return s.Leased || s.History.Rooted }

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
