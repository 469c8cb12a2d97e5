package overlay

import (
	"maps"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

// One vote makes its subject sign a new record and greet twenty neighbours. Three make it call the roll, and evict it
// at its next stall. So a member remembers whose votes it has found false, and takes no trouble on their word alone.

// accuserMemory is for how long.
const accuserMemory = 10 * time.Minute

// noteFalse follows genuine votes against the member at pos, which has been running.
func (o *Overlay) noteFalse(votes []Vote, pos ring.Position) {
	now := o.clock.Elapsed()
	maps.DeleteFunc(o.gossip.accusers, func(_ peerid.ID, at time.Duration) bool { return now-at > accuserMemory })
	for _, v := range votes {
		if o.mayVote(v.Voter, pos) && !o.wasSplit() { // the other side had cause
			o.gossip.accusers[v.Voter] = now
		}
	}
}

// discredited reports whether a vote is by one whose earlier vote was false.
func (o *Overlay) discredited(v Vote) bool {
	at, found := o.gossip.accusers[v.Voter]
	return found && o.clock.Elapsed()-at <= accuserMemory
}

// idle reports whether a pushed fact is an accusation that only the discredited and strangers make, and that
// we have no cause to share. If others have believed one against this peer, its next pull shows that.
func (o *Overlay) idle(f Fact, pos ring.Position) bool {
	subject := f.Record.Peer.ID
	credible := func(v Vote) bool { return v.Voter == subject || !o.discredited(v) && o.mayVote(v.Voter, pos) }
	return len(f.Votes) > 0 && o.steady() && !o.wasSplit() && !o.suspected(subject) &&
		!slices.ContainsFunc(f.Votes[:min(len(f.Votes), maxVotes)], credible)
}

// withVote adds a vote to those held. If they are complete, it can take the place of a discredited one.
func (o *Overlay) withVote(held []Vote, v Vote) []Vote {
	if len(held) < maxVotes {
		return append(held, v)
	}
	if i := slices.IndexFunc(held, o.discredited); i >= 0 && !o.discredited(v) {
		held[i] = v
	}
	return held
}
