package lease

import (
	"slices"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

// Most voters of a set may answer and yet not close it, since some have restarted or keep no history of the range.
// They cannot say what followed the set, but they do show that it goes on nowhere else. So a re-formed set takes
// their leave, and owes the voters in place of the certainty. It saves writes, and its answers stay partial.

// isVoters tells the debt for a set that was only outvoted from one for its replicas' writes.
func (s Set) isVoters() bool { return len(s) > ring.Replicas }

// MayLackSets reports whether voters that the peer has passed over may have formed a set that it does not know.
func (h *History) MayLackSets() bool {
	return h.Reformed() || slices.ContainsFunc(h.Owed, Set.isVoters)
}

// outvotes reports whether most of a set's voters name another, whatever they remember.
func outvotes(group []Report, s, named Set) bool {
	if !s.IsPool() {
		return s.isVoters() && !s.Same(named) && closesBy(anyVotes, group, s, named)
	}
	// A pool stands for any sets of its members, so too few must be missing to be most of one.
	missing := map[peerid.ID]bool{}
	for _, p := range s {
		missing[p.ID] = true
	}
	for _, r := range group {
		if !r.Liar && (r.Proven || !r.copied() && !r.Memory.WasDoubled && !r.mayHaveGoneBack(group, s)) {
			delete(missing, r.From)
		}
	}
	return 2*len(missing) < len(named)
}

// outvoted returns the sets that a group lists, and does not close.
func outvoted(group []Report, named Set) (sets []Set) {
	for i := range group {
		sets = union(union(sets, group[i].Open...), group[i].Forced...)
	}
	return slices.DeleteFunc(sets, func(s Set) bool { return closes(group, s, named) })
}
