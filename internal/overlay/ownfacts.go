package overlay

import "github.com/murmur-search/murmur/internal/peerid"

// rumour is one member's word that a record of this peer's is evicted, on votes that we cannot count.
type rumour struct {
	incarnation uint64
	from        peerid.ID
}

// believesOwn reports whether to act on a fact about this peer. An eviction costs it a break, and perhaps its place,
// so it takes enough votes of members. Our view may be too old to know those, so two members' word will do instead.
// Until then the record stays, since the others would forget the eviction on seeing a new one.
func (o *Overlay) believesOwn(from peerid.Peer, f Fact) bool {
	own := o.own.record.Incarnation
	if !f.Evicted || f.Record.Incarnation != own || o.wasSplit() || hasVoter(f.Votes, o.id) || o.knowsVoters(f.Votes) {
		return true
	}
	if !o.lists(from) {
		return false
	}
	earlier := o.gossip.rumour
	o.gossip.rumour = rumour{own, from.ID}
	return earlier.incarnation == own && earlier.from != from.ID
}

// knowsVoters is enoughVotes against this peer, with those counted too whom it has evicted in turn.
func (o *Overlay) knowsVoters(votes []Vote) bool {
	known := map[peerid.ID]bool{}
	for _, v := range votes {
		left := o.table.departed(v.Voter)
		if o.mayVote(v.Voter, o.self.Pos) || left != nil && o.table.rank(left.pos, o.self.Pos) < voterRanks {
			known[v.Voter] = true
		}
	}
	return len(known) >= o.table.votesNeeded(len(o.table.live)-1)
}
