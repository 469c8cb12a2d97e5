package overlay

import (
	"context"
	"slices"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

// MemberReceives reports whether the sender of a request, whose method Prompts, is a member that receives at that
// address. Being listed does not show that, since a table is filled on one partner's word. So the first
// such request of each member pays for a ping, and waits for it.
func (o *Overlay) MemberReceives(request context.Context, from peerid.Peer) bool {
	pos := o.Place(from)
	o.mu.Lock()
	e := o.table.find(from.ID, pos)
	listed := e != nil && e.Peer == from
	proven := listed && e.proven
	o.mu.Unlock()
	if proven || !listed || o.ep.PressedForUpkeep() || !o.CallerReceives(request, from) {
		return proven
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	e.proven, o.unsaved.tables = true, true
	return true
}

// keepProof takes over the proof of an earlier entry, which may be nil, for the same address.
func (e *entry) keepProof(earlier *entry) {
	if earlier != nil && earlier.proven && earlier.Peer == e.Peer {
		e.proven = true
	}
}

// unproven returns the places of the members that have not proven their addresses, in order.
func (t *table) unproven() []ring.Position {
	places := []ring.Position{}
	for _, e := range t.live {
		if !e.proven {
			places = append(places, e.pos)
		}
	}
	return places
}

func (o *Overlay) restoreProofs(s *snapshot) {
	if s.unproven == nil {
		return
	}
	for _, r := range s.tables.Records {
		pos := o.cfg.Rules.Position(r.Peer)
		if e := o.table.at(pos); e != nil && e.Peer == r.Peer {
			_, unproven := slices.BinarySearch(s.unproven, pos)
			e.proven = !unproven
		}
	}
}
