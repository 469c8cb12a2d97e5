package search

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/proto/quorum"
)

// Liars fetch nothing, so their pages come first. One honest page outweighs them all, since it brings signed posts
// and tombstones. So a read that has its four pages still waits for the holders that have yet to answer, and the
// longer the likelier it is that all pages so far are lies. See journal/decisions/hearing-holders.md.

// About half of all letters come within quickLetter of the first route, and most within usualLetter. They do not cross
// the reader's link again, so a slow reader need wait no longer than a quick one.
const quickLetter, usualLetter = 40 * time.Millisecond, 80 * time.Millisecond

// isHasty reports whether a peer that still has time to answer could show a page to be false.
func (g *gather) isHasty(got gathered) bool {
	if len(g.markedBy) > 0 { // the read before has heard the others, and these have only just answered it
		owesProof := func(p *pagePeer) bool { return g.markedBy[p.ID].bearOnAny(g.read.Doubted) }
		return slices.ContainsFunc(g.Unheard(), owesProof)
	}
	sure := quorum.Count(g.Answers(), func(a pageAnswer) bool { return !a.Body.Partial })
	hasTime := func(p *pagePeer) bool {
		return !g.Due(p.Since.Add(g.timeFor(p, sure <= ring.Confirming || got.contested)))
	}
	return g.AwaitsContacts() || slices.ContainsFunc(g.Unheard(), hasTime)
}

// timeFor returns how long a holder is waited for. If four liars could be behind the page, that is until it is late,
// and has had a usual round trip for our own request, since a contact can withhold its letter.
func (g *gather) timeFor(p *pagePeer, restsOnFour bool) time.Duration {
	switch heldBack := g.heldBack[p.ID]; {
	case restsOnFour:
		return max(g.TimeToAnswer(), min(heldBack, quickLetter)+g.Link.Typical)
	case heldBack > 0:
		return min(g.Link.Typical, usualLetter)
	}
	return g.Link.Typical
}
