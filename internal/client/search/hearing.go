package search

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Liars fetch nothing, so their pages come first. One honest page outweighs them all, since it brings signed posts
// and tombstones. So a read that has its four pages still waits for the holders that have yet to answer, and the
// longer the likelier it is that all pages so far are lies. See journal/decisions/hearing-holders.md.

// usualLetter is the time after the first route within which most letters come. They do not cross the reader's link
// again, so a slow reader need wait no longer than a quick one.
const usualLetter = 80 * time.Millisecond

// isHasty reports whether a peer that still has time to answer could show a page to be false.
func (g *gather) isHasty() bool {
	if len(g.lapsing) > 0 && g.restsOnFour() {
		return true
	}
	if len(g.markedBy) > 0 { // the read before has heard the others, and these have only just answered it
		owesProof := func(p *pagePeer) bool { return g.markedBy[p.ID].bearOnAny(g.read.Doubted) }
		return slices.ContainsFunc(g.Unheard(), owesProof)
	}
	restsOnFour := g.restsOnFour()
	hasTime := func(p *pagePeer) bool {
		if restsOnFour && p.Insists { // it has refused the first request
			return !g.Due(p.Sent.Add(g.TimeToAnswer()))
		}
		return !g.Due(p.Since.Add(g.timeFor(p, restsOnFour)))
	}
	return g.AwaitsContacts() || slices.ContainsFunc(g.Unheard(), hasTime)
}

func (g *gather) restsOnFour() bool {
	return quorum.Count(g.Answers(), func(a pageAnswer) bool { return !a.Body.Partial }) <= ring.Confirming
}

func (g *gather) noteLapsing(r *quorum.Result[wire.Page]) {
	g.lapsing = slices.DeleteFunc(g.lapsing, func(id peerid.ID) bool { return id == r.To.ID })
	if r.Err == nil && !r.Reply.Serving && r.Reply.Body.Partial && !r.To.Insists {
		g.lapsing = append(g.lapsing, r.To.ID)
	}
}

// lapsingDue: four pages would make a whole answer, and may be from liars that have denied the others a lease.
func (g *gather) lapsingDue(got gathered) bool {
	return len(g.lapsing) > 0 && got.flaw < noQuorum && !got.doubtful && g.restsOnFour()
}

func (g *gather) insist(gathered) {
	for _, p := range g.Respondents() {
		if p.Role == wire.AsReplica && slices.Contains(g.lapsing, p.ID) {
			g.Insist(p)
		}
	}
	g.lapsing = nil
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
