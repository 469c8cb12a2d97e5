package search

import (
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/proto/ahead"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// aheadLink is the typical round trip from which contacts start a reader's reads. A quicker reader's link is no
// slower than its contacts', which its pages would cross in its place.
const aheadLink = 60 * time.Millisecond

// readAhead returns the read that contacts are to start, and its ticket. Both are nil if that would not pay.
func (s *scan) readAhead(ctx context.Context, plan *readPlan) (*ahead.Read, *wire.Ticket) {
	read := plan.read
	pays := plan.hurried && s.Endpoint.TypicalRTT() >= aheadLink && len(read.Have) == 0 && len(plan.rumoured) == 0
	if !pays || s.Overlay.RoutesLocally(read.Shard.Position()) {
		return nil, nil
	}
	read.TimeMS = s.Verifier.Now().UnixMilli()
	begun := ahead.Begin(ctx, s.Endpoint, read, plan.senders)
	return begun, &begun.Ticket
}

// firstTicket is for a lookup of the home that begins before the scan does. It may be nil.
func (s *scan) firstTicket(ctx context.Context) (ticket *wire.Ticket) {
	home := &source{shard: s.home, high: s.pool.high, first: true}
	plan := s.planRead(unhurried(ctx, s.Link()), home, s.pool.low, true)
	s.ahead, ticket = s.readAhead(ctx, &plan)
	return ticket
}

const (
	// letterSlack is the time that the pages take to leave a holder and a contact.
	letterSlack = 20 * time.Millisecond
	// readTime is how long a read should take even if its letters fail. See journal/decisions/rare-words.md.
	readTime = 280 * time.Millisecond
)

// lastCall is when a request must leave, to be answered or late within readTime. A quick reader has had its letters
// by then. A slow one has no time to wait for them, and spends bytes instead.
func (g *gather) lastCall() time.Time {
	began := g.plannedAt
	if routes := g.Routes(); len(routes) > 0 && !routes[0].Local {
		began = routes[0].Began
	}
	return began.Add(readTime - g.TimeToAnswer())
}

// expectLetters lets a letter answer the first call to each holder, and holds that call back if a contact has said
// that one is coming. No contact can make the reader wait longer than its own request would take.
func (g *gather) expectLetters(calls []quorum.Target) {
	for i := range calls {
		to := &calls[i]
		if _, called := g.heldBack[to.ID]; called || to.Aside {
			continue
		}
		within := g.letterDueIn(to.Peer, to.Role)
		if to.ByLetter = within > 0 || to.Role == wire.AsReplica; !to.ByLetter {
			continue
		}
		to.After = min(within, g.TimeToAnswer())
		if spare := max(g.lastCall().Sub(g.Now), 0); spare < to.After && to.Role == wire.AsReplica {
			to.After, to.Records = spare, false // the records may well be on their way
		}
		g.heldBack[to.ID] = heldCall{to.After, within > 0}
	}
}

// heldCall is the first call to a peer whose letter may answer it.
type heldCall struct {
	by time.Duration
	// announced says that a contact has promised the letter.
	announced bool
}

// letterDueIn returns 0 unless a contact has started the read at a peer.
func (g *gather) letterDueIn(from peerid.Peer, role wire.Role) time.Duration {
	for _, route := range g.Routes() {
		advice := wire.DecodeNote[wire.Advice](route.Note)
		inRole := advice.Relayed() == (role == wire.AsRelay)
		if g.ahead != nil && inRole && slices.Contains(advice.StartedAt(route.Peers), from) {
			return time.Duration(advice.StartedMS)*time.Millisecond + letterSlack
		}
	}
	return 0
}
