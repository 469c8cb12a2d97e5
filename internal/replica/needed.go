package replica

import (
	"slices"

	"github.com/murmur-search/murmur/internal/lease"
	"github.com/murmur-search/murmur/internal/peerid"
)

// OwnSets returns the sets that count on this peer: those that it is in, and that it or a replica has yet to retire.
func (r *Replica) OwnSets() (own [][]peerid.Peer) {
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
	r.mu.Lock()
	defer r.mu.Unlock()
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
