package lease

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

// A voter with no copy lists a set for long after the replicas have closed it, and by then too few of that set
// may be left to close it again. So a peer remembers the votes of its renewals. Those that were cast after
// the voter had left the set close it for that voter, as they would have if it had renewed through them itself.

// ballot is the last firm vote of a member of the peer's quorums.
type ballot struct {
	from  peerid.ID
	asked time.Duration
	named Set
}

// ballots has the latest first.
type ballots []ballot

// with adds the votes of a quorum. It keeps room for those of one whole set before.
func (b ballots) with(group []Report, named Set) ballots {
	all := make(ballots, 0, max(len(b), len(group)))
	for i := range group {
		if r := &group[i]; !r.Liar && (r.Rooted || r.Informed) && r.isFirm() {
			all = append(all, ballot{r.From, r.Asked, named})
		}
	}
	for _, old := range b {
		if len(all) < 2*ring.Voters && !slices.ContainsFunc(all, func(v ballot) bool { return v.from == old.from }) {
			all = append(all, old)
		}
	}
	return all
}

// closedAfter reports whether most of a set's voters have named another since a time.
func (b ballots) closedAfter(left time.Duration, s Set) bool {
	if s.IsPool() {
		return false
	}
	var cast votes
	for _, v := range b {
		if rank := s.Rank(v.from); rank >= 0 && v.asked > left && !v.named.Same(s) {
			cast = cast.with(rank)
		}
	}
	return cast.carry(s, 0)
}

// Joined returns the state for its stretch and another with the same history. Only shared votes hold for both.
func (s State) Joined(other *State) State {
	var shared ballots
	for _, v := range s.ballots {
		same := func(w ballot) bool { return w.from == v.from && w.named.Same(v.named) }
		if i := slices.IndexFunc(other.ballots, same); i >= 0 {
			v.asked = min(v.asked, other.ballots[i].asked)
			shared = append(shared, v)
		}
	}
	s.ballots, s.waitedOut = shared, s.waitedOut && other.waitedOut
	return s
}
