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

// usualLetter is the time after the first route within which most letters come. They do not cross the reader's link
// again, so a slow reader need wait no longer than a quick one.
const usualLetter = 80 * time.Millisecond

// isHasty reports whether a peer that still has time to answer could show a page to be false.
func (g *gather) isHasty() bool {
	if len(g.markedBy) > 0 { // the read before has heard the others, and these have only just answered it
		owesProof := func(p *pagePeer) bool { return g.markedBy[p.ID].bearOnAny(g.read.Doubted) }
		return slices.ContainsFunc(g.Unheard(), owesProof)
	}
	sure := quorum.Count(g.Answers(), func(a pageAnswer) bool { return !a.Body.Partial })
	hasTime := func(p *pagePeer) bool {
		return !g.Due(p.Since.Add(g.timeFor(p, sure <= ring.Confirming)))
	}
	return g.AwaitsContacts() || slices.ContainsFunc(g.Unheard(), hasTime)
}

// timeFor returns how long a holder is waited for. If four liars could be behind the page, that is until our own
// request is late, since a contact can withhold its letter. Otherwise it is as long as most holders take.
func (g *gather) timeFor(p *pagePeer, restsOnFour bool) time.Duration {
	switch held := g.heldBack[p.ID]; {
	case restsOnFour:
		return held.by + g.TimeToAnswer()
	case held.announced:
		return min(g.Link.Typical, usualLetter)
	}
	return g.Link.Typical
}
