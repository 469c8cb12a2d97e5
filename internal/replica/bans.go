package replica

import (
	"slices"

	"github.com/murmur-search/murmur/internal/lease"
	"github.com/murmur-search/murmur/internal/quorum"
)

// anyBanned reports whether juries have banned at least n members of one of the sets.
func (r *Replica) anyBanned(sets []lease.Set, n int) bool {
	return slices.ContainsFunc(sets, func(set lease.Set) bool { return quorum.Count(set, r.Overlay.Banned) >= n })
}
