package search

import (
	"math"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A relay's page carries its own proof. So any contact may name a relay, and the first proven page ends a read.

const maxRelaysAsked = 12

// counsel is what the routes of one read have advised about relays.
type counsel struct {
	// spare are the relays that have not been asked, best first, and drawn says that some are from our own tables.
	spare []peerid.Peer
	drawn bool
	// cold counts the routes that advise no relays, and shields those that say to keep off the replicas.
	cold, shields int
	// warm counts those that advise some, and denials those of the cold that name the replicas.
	warm, denials int
	// reach is the least that any gives for the relays.
	reach wire.Reach
}

func (c *counsel) note(route overlay.Route, first bool, within func(wire.Reach) []peerid.Peer) {
	advice := wire.DecodeNote[wire.Advice](route.Note)
	voices := 1 + btoi(route.Local && first) // no contact has been asked, so only a rumour says otherwise
	if !advice.Relayed() {
		c.cold += voices
		c.denials += btoi(len(route.Peers) > 0)
		return
	}
	c.warm += voices
	c.shields += btoi(advice.Shielded)
	c.spare = slices.Concat(advice.Relays[:min(len(advice.Relays), hot.RelaysAdvised)], c.spare)
	if advice.Reach > 0 && (c.reach == 0 || advice.Reach < c.reach) {
		c.reach = advice.Reach
	}
	if advice.Reach > 0 && !c.drawn {
		c.spare, c.drawn = append(c.spare, within(advice.Reach)...), true
	}
}

// relaysDue: some are known. Replicas that have been asked already are left to it, unless they are shielded or busy.
func (g *gather) relaysDue(gathered) bool {
	wanted := !g.direct || !g.advised || g.counsel.shields > 0 || g.refusals() > 0
	return wanted && len(g.counsel.spare) > 0 && !g.checksVotes
}

// askRelays keeps two requests out that are not late, since one relay in five is silent or cold.
// Where upload is short, a reader that has the time to ask again begins with one.
func (g *gather) askRelays(gathered) {
	oneFailed := g.hopefulRelays() < len(g.relaysAsked())
	wanted := 1 + btoi(!g.Link.Strained || g.Link.Typical >= hurriedLink || oneFailed)
	if len(g.given) > 0 {
		// The first has just served us. Without a lookup, others must bear out the time, which takes no records.
		wanted = 1 + btoi(g.Asked() > 1+witnesses)
		for _, relay := range g.given[max(len(g.given)-witnesses, 1):] {
			g.AskRelay(quorum.Target{Peer: relay, Role: wire.AsRelay})
		}
	}
	g.counsel.spare = slices.DeleteFunc(g.counsel.spare, func(relay peerid.Peer) bool {
		comesAnyway := g.letterDueIn(relay, wire.AsRelay) > 0
		asks := len(g.relaysAsked()) < maxRelaysAsked && (g.hopefulRelays() < wanted || comesAnyway)
		if asks && relay.ID != g.Link.Self { // nobody would have checked our time
			g.AskRelay(quorum.Target{Peer: relay, Role: wire.AsRelay, Records: true})
		}
		return asks
	})
	g.hopefulRelays() // which sets their alarms
}

func (g *gather) relaysAsked() []*pagePeer {
	return without(g.Respondents(), func(p *pagePeer) bool { return p.Role == wire.AsReplica })
}

// hopefulRelays counts those that may still answer in time. Each late one earns the next more, as all may be cold.
func (g *gather) hopefulRelays() (n int) {
	patience := g.Link.Typical * 3 / 2
	for _, p := range g.relaysAsked() {
		switch {
		case !p.Records || !p.Waiting && !g.awaitsRoutes(p):
		case g.Due(p.Sent.Add(patience)):
			patience += g.Link.Typical / 2
		default:
			n++
		}
	}
	return n
}

// fromRelay returns the first of the relays' pages that is proven, and adds it to the pool.
func (g *gather) fromRelay() (got gathered, ok bool) {
	g.checksVotes = false
	for _, a := range g.Relayed() {
		page, proven := g.proven(a)
		if !proven || !g.isTimeBorneOut(a) {
			continue
		}
		verdict := upheld
		if page.Bare {
			verdict = g.checkVotes(page)
		}
		if g.checksVotes = g.checksVotes || verdict == pending; verdict == pending || verdict == refuted {
			continue
		}
		g.pool.addPage(page)
		g.servedBy = a.From
		got = gathered{relayed: true, floor: page.Floor, responders: page.Responders, asOf: page.AsOf}
		got.confirmed, got.doubtful, got.gap = page.Matches, verdict == unchecked, g.plausible(page.Gap)
		if len(page.Ballot.Votes) > 0 {
			voted := wire.Page{Listed: hot.RefsTo(page.Matches), Floor: page.Floor, Unmarked: wire.Orders{End: math.MaxUint64}}
			if got.unmarked = []unmarkedPage{g.unmarked(&voted)}; !page.Bare {
				got.voted = page.Matches
			}
		}
		return got, true
	}
	return got, false
}

// proven returns as much of a relay's page as is proven. Four votes, or votes that cannot be counted yet, cost the
// reader a round trip, so then it prefers posts that prove themselves.
func (g *gather) proven(a pageAnswer) (hot.Page, bool) {
	page := g.offered.pageOf(&a.Body)
	if len(a.Body.Ballot.Votes) == 0 {
		return g.provenByDates(page, a)
	}
	receipt := hot.Receipt{
		Read: &g.read, Matcher: g.pool.matcher, Wanted: g.wanted, Asked: a.Asked, Now: g.Now,
		NetworkNow: g.networkNow().Add(g.knownLag()),
	}
	signed, counted := receipt.Signed(page, &a.Body, slices.Concat(g.Holders(), g.holders))
	if !counted || signed.Bare {
		page.Responders = nil
		for _, v := range a.Body.Ballot.Votes[:min(len(a.Body.Ballot.Votes), ring.Replicas)] {
			page.Responders = append(page.Responders, v.By)
		}
		if page, ok := g.provenByDates(page, a); ok {
			return page, true
		}
	}
	return signed, counted
}

func (g *gather) provenByDates(page hot.Page, a pageAnswer) (hot.Page, bool) {
	now := g.networkNow()
	page.Matches = hot.UpTo(page.Matches, g.read.High)
	lag := max(g.lag, time.Duration(a.Body.LeadMS)*time.Millisecond)
	latest := now.Add(max(min(lag, wire.MaxLag)+hot.SpareLag-wire.MaxLag, 0))
	if !page.IsFull(g.wanted) || page.LifeLeft(min(g.wanted, len(page.Matches)), latest) <= 0 || !g.isCrowdBorneOut(a) {
		return page, false
	}
	page.Matches = from(page.Matches, posting.FirstAt(posting.OrderAt(latest.Add(-hot.NotYetDue-hot.SpareLag))))
	page.Floor = page.Matches[len(page.Matches)-1].ID
	page.AsOf = hot.BeforeAnyFrom(page.Floor, g.Now, now)
	return page, true
}

// isCrowdBorneOut reports whether a relay is more than one contact's choice. Its accomplice could otherwise fill any
// word's page with new posts that were never admitted. A hot term's contacts shed lookups, so their silence will do.
func (g *gather) isCrowdBorneOut(by pageAnswer) bool {
	if g.rescues {
		return false
	}
	if len(g.given) > 0 || g.counsel.warm >= witnesses {
		return true
	}
	return g.counsel.denials == 0 && g.Due(by.Asked.Add(g.Link.Late))
}

// awaitsRoutes reports whether a relay's page has come before the routes that it takes to judge it.
func (g *gather) awaitsRoutes(p *pagePeer) bool {
	expected := 1 + btoi(len(g.rumoured) > 0) // a rumour's pages can overtake both of their witnesses
	return g.awaitsHolders(p) || hasAnswered(p) && g.advised && len(g.Routes()) < expected
}

// awaitsHolders reports whether a relay has sent votes that cannot be counted yet.
func (g *gather) awaitsHolders(p *pagePeer) bool {
	return hasAnswered(p) && len(p.Answer.Body.Ballot.Votes) > 0 && g.holders == nil && len(g.Holders()) == 0
}

// lacksHolders reports whether there are such votes or unconfirmed pages, and the routes will not say whose count.
func (g *gather) lacksHolders() bool {
	nameless := without(g.Routes(), func(route overlay.Route) bool { return len(route.Peers) > 0 })
	unnamed := len(g.given) > 0 || len(nameless) >= witnesses || len(nameless) == 1 && nameless[0].Local
	return unnamed && (slices.ContainsFunc(g.relaysAsked(), g.awaitsHolders) || g.lacksFourthContact())
}

func (g *gather) lacksFourthContact() bool {
	answers := g.Answers()
	return g.holders == nil && len(answers) >= ring.Confirming && !g.Confirmed(answers)
}

// takeUnproven adds the posts that relays have sent and that are too new for a delete to be due, for an answer that is
// flagged anyway. No number of relays speaks for an older one: all may have it from one liar, or from one stale page.
func (g *gather) takeUnproven() {
	due := posting.OrderAt(g.networkNow().Add(g.knownLag() - hot.NotYetDue - hot.SpareLag))
	for _, a := range g.Relayed() {
		page := g.offered.pageOf(&a.Body)
		page.Matches = slices.DeleteFunc(page.Matches, func(r *posting.Record) bool {
			return r.Kind != posting.Post || r.ID.Order() <= due
		})
		g.pool.addPage(page)
	}
}

// relaysKnown returns those to ask for the next page, beginning with the one that has served this.
func (g *gather) relaysKnown() (relays []peerid.Peer) {
	for _, p := range g.relaysAsked() {
		relays = append(relays, p.Peer)
	}
	slices.SortStableFunc(relays, func(a, b peerid.Peer) int { return prefer(a.ID == g.servedBy, b.ID == g.servedBy) })
	for _, relay := range g.counsel.spare {
		if !slices.Contains(relays, relay) {
			relays = append(relays, relay)
		}
	}
	return relays[:min(len(relays), maxRelaysAsked*2/3)]
}
