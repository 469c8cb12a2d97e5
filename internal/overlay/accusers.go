package overlay

import (
	"maps"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/ring"
)

// One vote makes its subject sign a new record and greet twenty neighbours, and three make it call the roll. So a member
// that has been running all along stops listening to those who have called it silent. If it is evicted, its pulls show that.

// accuserMemory is for how long.
const accuserMemory = 10 * time.Minute

// noteAccusers follows genuine votes against this peer.
func (o *Overlay) noteAccusers(votes []Vote) {
	now := o.clock.Elapsed()
	maps.DeleteFunc(o.gossip.accusers, func(_ peerid.ID, at time.Duration) bool { return now-at > accuserMemory })
	for _, v := range votes {
		if o.steady() && o.mayVote(v.Voter, o.self.Pos) {
			o.gossip.accusers[v.Voter] = now
		}
	}
}

// idle reports whether a pushed fact is an accusation that only false accusers and strangers make, and that we have no cause to share.
func (o *Overlay) idle(f Fact, pos ring.Position) bool {
	subject := f.Record.Peer.ID
	credible := func(v Vote) bool {
		at, accused := o.gossip.accusers[v.Voter]
		return v.Voter == subject || (!accused || o.clock.Elapsed()-at > accuserMemory) && o.mayVote(v.Voter, pos)
	}
	return len(f.Votes) > 0 && o.steady() && !o.wasSplit() && !o.suspected(subject) && !slices.ContainsFunc(f.Votes[:min(len(f.Votes), maxVotes)], credible)
}
