package search

import (
	"context"
	"math"
	"slices"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Four liars and a relay send the same ballot as four honest holders beside three that sleep. So the reader asks the
// holders that have not voted. If they sleep, that costs them nothing. If one knows better, the read goes on as an
// ordinary one, in which its signed posts and tombstones decide. A holder's page says nothing of the shard's children,
// so one that shows any is asked for its vote too.

// verdict is what those holders say about a page of four votes.
type verdict int

const (
	// upheld: one agrees, and so is a fifth vote, or none can answer in time.
	upheld verdict = iota
	// unchecked: one is too busy to say, so the page is flagged. The crowd itself may have made it so.
	unchecked
	pending
	refuted
)

// checkVotes asks them, and returns the verdict so far.
func (g *gather) checkVotes(page hot.Page) (v verdict) {
	seconded := false
	for _, holder := range slices.Concat(g.Holders(), g.holders) {
		if g.votesRefuted || slices.Contains(page.Responders, holder.ID) {
			continue
		}
		switch p := g.AskAside(holder); {
		case p == nil || p.Answer == nil && p.Busy:
			v = max(v, unchecked)
		case p.Answer != nil:
			own, short := g.wordOf(holder, &p.Answer.Body, page)
			g.votesRefuted, v = g.contradicts(&p.Answer.Body, page) || g.contradicts(own, page), max(v, short)
			seconded = seconded || short == upheld && !own.Partial
		case p.Waiting && !g.Due(p.Since.Add(g.TimeToAnswer())):
			v = pending
		}
	}
	switch {
	case g.votesRefuted:
		return refuted
	case seconded:
		return upheld
	}
	return v
}

// askedVote is a request for a holder's vote. Its ballot stays empty if that fails.
type askedVote struct {
	holder       peerid.Peer
	begun, ended bool
	ballot       wire.Ballot
}

// wordOf returns what a holder says about the range of a relay's page. That is its own page, unless a part of the
// range is handed over. Then it is its vote, and the verdict says why there is none.
func (g *gather) wordOf(holder peerid.Peer, own *wire.Page, page hot.Page) (*wire.Page, verdict) {
	low, high := g.read.Shard.OrderOf(page.Floor), min(g.read.Shard.OrderOf(g.read.High), g.dueUpTo())
	isInRange := func(h shard.Handover) bool { return low <= high && h.Range.Overlaps(low, high) }
	if !slices.ContainsFunc(own.Handovers, isInRange) {
		return own, upheld
	}
	i := slices.IndexFunc(g.askedVotes, func(a *askedVote) bool { return a.holder.ID == holder.ID })
	if i < 0 {
		i, g.askedVotes = len(g.askedVotes), append(g.askedVotes, &askedVote{holder: holder})
	}
	switch asked := g.askedVotes[i]; {
	case !asked.ended:
		return own, pending
	case len(asked.ballot.Votes) != 1:
		return own, unchecked
	default:
		whole := wire.Orders{End: math.MaxUint64}
		return &wire.Page{Listed: asked.ballot.Candidates, Floor: asked.ballot.Votes[0].Floor, Unmarked: whole}, upheld
	}
}

// askForVotes makes the requests that a read has come to need. A vote that comes from its voter needs no signature.
func (s *scan) askForVotes(g *gather, driver *quorum.Driver[wire.Page]) {
	for _, asked := range without(g.askedVotes, func(a *askedVote) bool { return a.begun }) {
		asked.begun = true
		method, read := wire.VoteMethod, g.read
		read.Role, read.Brief, read.Have = wire.AsRelay, true, nil
		method.ReplyBytes = RelayedBytes
		driver.Meanwhile(func(ctx context.Context) func() {
			reply, _ := method.Call(ctx, s.Endpoint, asked.holder, wire.Request[wire.Read]{Body: read}) // or else no vote
			return func() { asked.ended, asked.ballot = true, reply.Body.Ballot }
		})
	}
}

// contradicts reports whether a holder's page lists a due result that no vote does, or marks a result of the votes.
func (g *gather) contradicts(own *wire.Page, page hot.Page) bool {
	isHidden := func(ref wire.Ref) bool {
		inPage := page.Floor == posting.ID{} || ref.Order() > page.Floor.Order()
		return inPage && ref.Order() <= g.dueUpTo() && !slices.Contains(page.Ballot.Candidates, ref)
	}
	isMarked := func(r *posting.Record) bool {
		implied := g.unmarked(own).spans(r.ID) && !slices.Contains(own.Listed, refOf(r))
		return implied || slices.Contains(own.Marks, wire.MarkOf(r.ID))
	}
	listed := own.Listed
	if g.pool.matcher.Ranks() { // no floor says where the votes end
		listed = listed[:min(len(listed), int(g.read.Limit))]
	}
	return slices.ContainsFunc(listed, isHidden) || slices.ContainsFunc(page.Matches, isMarked)
}
