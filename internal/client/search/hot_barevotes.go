package search

import (
	"slices"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Four liars and a relay send the same ballot as four honest holders beside three that sleep. So the reader asks the
// holders that have not voted. If they sleep, that costs them nothing. If one knows better, the read goes on as an
// ordinary one, in which its signed posts and tombstones decide.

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
			g.votesRefuted, seconded = g.contradicts(&p.Answer.Body, page), seconded || !p.Answer.Body.Partial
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
	return slices.ContainsFunc(own.Listed, isHidden) || slices.ContainsFunc(page.Matches, isMarked)
}
