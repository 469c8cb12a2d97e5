package relay

import (
	"math/bits"
	"slices"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/hot/vote"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// ampleLife is how long a ballot should last as it leaves a root, so that the tree can miss a tick.
const ampleLife = 3 * hot.Tick

// election makes one page of the holders' own. It does no I/O.
type election struct {
	holders lease.Set
	// ballots have one genuine vote each.
	ballots []wire.Ballot
	// known are the records at hand, and sent is the longest page that any holder has sent.
	known []*posting.Record
	sent  hot.Page
}

// add takes a holder's page and ballot, in place of any that it has sent before.
func (e *election) add(from peerid.ID, page hot.Page, ballot wire.Ballot) {
	if e.known = append(e.known, page.Matches...); len(page.Matches) >= len(e.sent.Matches) {
		e.sent = page
	}
	if len(ballot.Votes) == 1 && ballot.Votes[0].By == from {
		others := slices.DeleteFunc(e.ballots, func(b wire.Ballot) bool { return b.Votes[0].By == from })
		e.ballots = append(others, ballot)
	}
}

// recordsOf returns those of a ballot, and false if any is lacking.
func (e *election) recordsOf(ballot wire.Ballot) ([]*posting.Record, bool) {
	records := hot.RecordsFor(ballot.Candidates, e.known)
	return records, len(records) == len(ballot.Candidates)
}

// unresolved returns the voters that list a record which nobody has sent.
func (e *election) unresolved() (voters []peerid.ID) {
	for _, ballot := range e.ballots {
		if _, ok := e.recordsOf(ballot); !ok {
			voters = append(voters, ballot.Votes[0].By)
		}
	}
	return voters
}

// outcome returns the best page so far, which may have no proof, and whether it is full and fresh.
// A ballot proves only what all its votes cover, so a liar's that is short or stale must be left out.
func (e *election) outcome(receipt hot.Receipt) (best hot.Page, good bool) {
	best = e.sent
	for size := vote.Most; size >= vote.Fewest; size-- {
		for chosen := range uint(1) << len(e.ballots) {
			if bits.OnesCount(chosen) != size {
				continue
			}
			page, ok := e.pageOf(chosen, receipt)
			full := len(page.Matches) >= receipt.Wanted || page.Floor == posting.ID{} && !page.Cut
			if ok && full && receipt.Now.Sub(page.AsOf) < hot.MaxAge-ampleLife {
				return page, true
			}
			if ok && (len(best.Ballot.Votes) == 0 || len(page.Matches) > len(best.Matches)) {
				best = page
			}
		}
	}
	return best, false
}

// saved returns the posts that a quorum of the voters list, without their votes. If those are new, they need none.
func (e *election) saved(matcher *shard.Matcher) hot.Page {
	var voters []peerid.ID
	for _, ballot := range e.ballots {
		voters = append(voters, ballot.Votes[0].By)
	}
	records := slices.DeleteFunc(slices.Clone(e.known), func(r *posting.Record) bool {
		lists := func(b wire.Ballot) bool { return slices.Contains(b.Candidates, wire.RefOf(r.ID, r.Sum)) }
		return quorum.Count(e.ballots, lists) < ring.Quorum
	})
	return hot.PageOf(matcher, slices.Concat(records, e.sent.Tombstones), voters)
}

// pageOf returns what the ballots with some bits prove together.
func (e *election) pageOf(chosen uint, receipt hot.Receipt) (hot.Page, bool) {
	var ballots []wire.Ballot
	all := hot.Page{Tombstones: e.sent.Tombstones}
	for i, ballot := range e.ballots {
		if chosen>>i&1 == 0 {
			continue
		}
		records, ok := e.recordsOf(ballot)
		if !ok || !slices.Equal(records, hot.InOrder(receipt.Matcher, records)) {
			return all, false
		}
		ballots, all.Matches = append(ballots, ballot), append(all.Matches, records...)
	}
	all.Matches = hot.InOrder(receipt.Matcher, all.Matches)
	joined := vote.Join(ballots, all.Matches)
	if !vote.IsCoherent(joined) {
		return all, false
	}
	return receipt.Signed(all, &wire.Page{Ballot: joined}, e.holders)
}
