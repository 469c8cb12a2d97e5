package replica

import (
	"slices"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/proto/quorum"
)

// anyBanned reports whether juries have banned at least n members of one of the sets.
func (r *Replica) anyBanned(sets []lease.Set, n int) bool {
	return slices.ContainsFunc(sets, func(set lease.Set) bool {
		return quorum.Count(set.Replicas(), r.Overlay.Banned) >= n
	})
}

// passesBannedQuorum reports whether a stretch's set follows on the ban of a quorum. One that is new to the stretch has no history to show it.
func (r *Replica) passesBannedQuorum(s *stretch) bool {
	return len(s.Named) > 0 && r.Overlay.BannedQuorum(ring.Arc{From: s.Hi - 1, To: r.Rules.Position(s.lastReplica())})
}
