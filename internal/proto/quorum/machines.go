package quorum

import (
	"net/netip"
	"slices"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

// Saves reports whether a group of acknowledgements from Agreeing saves a write. That takes a quorum, and one that is
// not all on one machine unless its whole set is, as in a trial.
// Each answer gives the set's addresses. Any one's word will do, so that a liar cannot hold a write up with them.
func Saves[T any](group []Answer[T]) bool {
	acked := func(p peerid.Peer) bool {
		return slices.ContainsFunc(group, func(a Answer[T]) bool { return a.From == p.ID })
	}
	return len(group) >= ring.Quorum && slices.ContainsFunc(group, func(a Answer[T]) bool {
		replicas := a.Set.Replicas()
		first := slices.IndexFunc(replicas, acked)
		isElsewhere := func(p peerid.Peer) bool { return first >= 0 && machineOf(p) != machineOf(replicas[first]) }
		return !slices.ContainsFunc(replicas, isElsewhere) ||
			slices.ContainsFunc(replicas, func(p peerid.Peer) bool { return isElsewhere(p) && acked(p) })
	})
}

// machineOf takes an IP address for a machine, and all of loopback for one.
func machineOf(p peerid.Peer) netip.Addr {
	if addr := p.Addr.Addr().Unmap(); !addr.IsLoopback() {
		return addr
	}
	return netip.IPv6Loopback()
}
