package overlay

import "github.com/murmur-search/murmur/internal/base/peerid"

// rumour is the word that a record of this peer's is evicted.
type rumour struct {
	incarnation uint64
	// from holds the members that have voted for that, or have shown it to us.
	from map[peerid.ID]bool
}

// believesOwn reports whether to act on a fact about this peer. An eviction costs it a break, and perhaps its place,
// so it takes as many members as any other. Our view may be too old to know the voters, so those who show it count too.
// Until then the record stays, since the others would forget the eviction on seeing a new one.
func (o *Overlay) believesOwn(from peerid.Peer, f Fact) bool {
	own, heard := o.own.record.Incarnation, &o.gossip.rumour
	if !f.Evicted || f.Record.Incarnation != own || o.wasSplit() || hasVoter(f.Votes, o.id) {
		return true
	}
	if heard.from == nil || heard.incarnation != own {
		*heard = rumour{own, map[peerid.ID]bool{}}
	}
	if o.lists(from) {
		heard.from[from.ID] = true
	}
	for _, v := range f.Votes {
		left := o.table.departed(v.Voter) // we may have evicted it in turn
		if o.mayVote(v.Voter, o.self.Pos) || left != nil && o.table.rank(left.pos, o.self.Pos) < voterRanks {
			heard.from[v.Voter] = true
		}
	}
	return len(heard.from) >= o.table.votesNeeded(len(o.table.live)-1)
}
