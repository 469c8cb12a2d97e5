package replica

import (
	"slices"

	"github.com/murmur-search/murmur/internal/lease"
	"github.com/murmur-search/murmur/internal/transport"
)

// OwnSets returns the sets that count on this peer: those that it is in, and that it or a partner has yet to retire.
func (r *Replica) OwnSets() (own [][]transport.Peer) {
	note := func(sets ...lease.Set) {
		for _, set := range sets {
			if set.Has(r.self) && !set.IsPool() && !slices.ContainsFunc(own, func(known []transport.Peer) bool { return set.Same(known) }) {
				own = append(own, set)
			}
		}
	}
	for _, s := range r.table.Load().stretches {
		if s.held() {
			note(s.Named)
			note(s.Open...)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.partners {
		for i := range p.stretches {
			if p.silent == 0 {
				note(p.stretches[i].History.Open...)
			}
		}
	}
	return own
}
