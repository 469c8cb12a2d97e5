package search

import (
	"cmp"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// relaysAsked is how many are asked before any proves slow: three from each of two contacts.
const relaysAsked, maxRelaysAsked = 2 * ring.Quorum, 14

// twoRelaysLink is the typical round trip from which a reader cannot wait to see if one relay answers.
const twoRelaysLink = 100 * time.Millisecond

// relayPlan is the state of a gather's use of relays.
type relayPlan struct {
	// spare are the relays that were recommended and not yet asked, and tried those that were.
	spare, tried []recommendation
	// forwarded counts the contacts that were asked to search for us.
	forwarded int
	// live says that a page is expected to prove itself, so that no quorum is asked for yet.
	live bool
	// replaced counts the refusals that have been made up for.
	replaced int32
	hedgeAt  time.Time
	// coldRoutes counts the routes that recommended none, and shields those that left the replicas out.
	coldRoutes, shields int
	// awaitsAdvice says that a route's replicas were spared because the query has lately seemed hot.
	awaitsAdvice bool
	// drawn is set once relays have been drawn from our own tables.
	drawn bool
	// flare is set once a contact has said that the query has only just become hot.
	flare bool
}

type recommendation struct {
	relay   transport.Peer
	sponsor transport.ID
}

func recommended(sponsor transport.ID, relays []transport.Peer) (all []recommendation) {
	for _, relay := range relays {
		all = append(all, recommendation{relay, sponsor})
	}
	return all
}

// divert asks the relays that a route recommends instead of its replicas.
func (g *gather) divert(route overlay.Route) bool {
	if len(g.given) > 0 {
		g.askGiven()
		return true
	}
	advice := wire.DecodeNote[wire.Advice](route.Note)
	if g.flare = g.flare || advice.Flare; g.flare && !advice.Flare && len(g.tried) > 0 && !route.Local {
		// The tree is still cold, so the contacts make up the quorum, even one that has yet to see the crowd.
		if g.round.AskRelay(route.From, g.Endpoint.ID(), g.asker(wire.RelayMethod, wire.AsContact, func(quorum.Target) bool { return false })) {
			g.forwarded++
		}
	}
	if !advice.Relayed() {
		return g.divertCold(route)
	}
	if len(route.Peers) == 0 {
		g.shields++
	}
	self, atReplicas := g.Endpoint.ID(), g.round.Asked() > len(g.tried)+g.forwarded
	if atReplicas && g.shields == 0 {
		g.spare = append(g.spare, recommended(route.From.ID, advice.Relays[:min(len(advice.Relays), RelaysAdvised)])...)
		return false
	}
	first, full := len(g.tried) == 0, 0
	if first {
		full = fullPages - btoi(g.Endpoint.Strained())
	}
	if advice.Flare && g.ask(recommendation{route.From, self}, first) {
		full = max(full-1, 0)
	}
	quota := ring.Quorum
	g.spare = append(recommended(route.From.ID, advice.Relays[:min(len(advice.Relays), RelaysAdvised)]), g.spare...)
	if len(advice.Relays) == 0 && g.drawn {
		return true
	} else if len(advice.Relays) == 0 && !advice.Flare {
		quota = ring.Replicas
	}
	if advice.Reach > 0 && !g.drawn {
		reach := min(float64(advice.Reach)/(1<<16), MaxReach)
		own := append(g.Overlay.Among(ReadersArc(g.home.Home, reach), maxRelaysAsked), route.From)
		g.spare, g.drawn = append(g.spare, recommended(self, own)...), true
	}
	if g.live = g.live || first && advice.Live; !g.live {
		g.askRelays(min(quota, relaysAsked-len(g.tried)), full)
	} else if first {
		// One relay in five is silent or cold. Where upload is short, only a reader without the time to ask another asks two.
		n := 1 + btoi(!g.Endpoint.Strained() || g.Endpoint.TypicalRTT() >= twoRelaysLink)
		g.askRelays(n, n)
	}
	return true
}

// divertCold is divert for a route that recommends no relays.
func (g *gather) divertCold(route overlay.Route) bool {
	switch g.coldRoutes++; {
	case g.coldRoutes == 2 && (len(g.tried) > 0 || g.awaitsAdvice) && g.shields < 2:
		g.round.Undivert() // the first contact was wrong, or lied, or the query has cooled
		return true
	case g.coldRoutes == 1 && len(g.tried) == 0 && !route.Local && g.relayed.seemedHot(g.home, g.read.Filter):
		// The contacts that have seen the crowd are the first to run short of upload, and so are asked last.
		g.awaitsAdvice, g.hedgeAt = true, time.Now().Add(g.Endpoint.TypicalRTT()/2)
		g.round.WakeAt(g.hedgeAt)
		return true
	}
	return len(g.tried) > 0
}

// askGiven asks a relay's parents, or the relays that sent a reader its first page.
func (g *gather) askGiven() {
	g.spare, g.live = g.given, g.lone
	switch {
	case !g.relaying:
		g.askRelays(ring.Replicas, fullPages)
	case g.lone:
		g.askRelays(1, 1)
	default:
		g.askRelays(ring.Replicas, 1)
	}
}

// askRelays asks up to n more relays, and some of those for records.
func (g *gather) askRelays(n, full int) {
	for before := len(g.tried); len(g.tried) < min(before+n, maxRelaysAsked) && len(g.spare) > 0; g.spare = g.spare[1:] {
		g.ask(g.spare[0], len(g.tried) < before+full)
	}
}

func (g *gather) ask(next recommendation, records bool) bool {
	if !g.round.AskRelay(next.relay, next.sponsor, g.asker(wire.RelayMethod, cmp.Or(g.role, wire.AsRelay), func(quorum.Target) bool { return records })) {
		return false
	}
	patience := g.Endpoint.TypicalRTT() * 3 / 2
	if g.read.Relaying {
		patience += Tick / 3 // a parent may be waiting for its own, and then so would another
	}
	g.tried, g.hedgeAt = append(g.tried, next), time.Now().Add(patience)
	g.round.WakeAt(g.hedgeAt)
	return true
}

// hedgeRelays asks more relays if those asked have not made a quorum and are slow, busy or
// unconvincing. The replicas are the last resort, since sparing them is what relays are for.
func (g *gather) hedgeRelays() {
	refusals, before, overdue := g.refusals.Load(), len(g.tried), !time.Now().Before(g.hedgeAt)
	switch {
	case !g.first || !g.relays:
		return
	case before == 0:
		if g.awaitsAdvice && overdue && g.shields < 2 {
			g.round.Undivert()
		}
		// Only relays that a contact has named are warm. Cold ones would only add to the busy replicas' readers.
		if refusals > 0 && len(g.spare) > 0 {
			g.replaced = refusals
			g.askRelays(RelaysAdvised, 1)
		}
		return
	case g.live && g.pagesHeard() > 0:
		g.live = false
		g.askRelays(ring.Replicas-1, 1)
	case refusals > g.replaced:
		// A reader has no time for a second refusal.
		more := int(refusals-g.replaced) + btoi(g.replaced == 0 && !g.read.Relaying && g.live)
		g.askRelays(more, more)
		g.replaced = refusals
	case overdue && g.lone:
		g.askRelays(1, 1)
	case overdue && g.live:
		g.askRelays(fullPages, fullPages)
	case overdue:
		g.askRelays(2, 1)
	}
	switch exhausted := len(g.tried) == before && (overdue || !g.round.Waiting()); {
	case exhausted && len(g.given) > 0 && !g.round.Waiting():
		g.abandon()
	case exhausted && len(g.given) == 0 && g.shields < 2:
		g.round.Undivert()
	}
}

// replaceDoubters asks other relays, and then the replicas, since fewer than a quorum of doubters may all be liars.
// It reports whether somebody may still answer.
func (g *gather) replaceDoubters() bool {
	if !g.round.Waiting() || !time.Now().Before(g.hedgeAt) {
		before := len(g.tried)
		if g.askRelays(2, 1); len(g.tried) == before && len(g.given) == 0 {
			g.round.Undivert()
		}
	}
	return g.round.Waiting() && !g.waited(Tick)
}

func (g *gather) pagesHeard() int {
	return quorum.Count(g.round.Heard(), func(a quorum.Answer[wire.Page]) bool { return a.Relay })
}

// answered returns the relays that were recommended, those that have answered first, and how many have.
func (g *gather) answered() (relays []recommendation, n int) {
	heard := g.round.Heard()
	has := func(r recommendation) bool {
		return slices.ContainsFunc(heard, func(a quorum.Answer[wire.Page]) bool { return a.Relay && a.From == r.relay.ID })
	}
	relays = asOneVoice(slices.Concat(g.tried, g.spare), g.suspects())
	slices.SortStableFunc(relays, func(a, b recommendation) int { return prefer(has(a), has(b)) })
	return relays, quorum.Count(relays, has)
}

// beyondDoubt accepts a relay's page that is filled by posts too new for anything among them to be
// due. It proves itself, so the hottest searches wait for the fastest relay and not for a quorum.
func (g *gather) beyondDoubt() gathered {
	if len(g.tried)+g.forwarded == 0 {
		return gathered{}
	}
	heard := g.round.Heard()
	i := slices.IndexFunc(heard, func(a quorum.Answer[wire.Page]) bool {
		// The answer must name a quorum of the shard, and has only this relay's word for it.
		return a.Relay && len(a.Body.Records) > 0 && len(respondersOf([]quorum.Answer[wire.Page]{a})) >= g.round.Needs()
	})
	newest := g.pool.results(posting.FirstAt(g.dueUpTo() + 1))
	if i < 0 || len(newest) < g.want {
		return gathered{}
	}
	floor := newest[min(len(newest), g.want+g.slack)-1].ID
	return gathered{ok: true, relayed: true, floor: floor, responders: respondersOf(heard[i : i+1]), asOf: BeforeAnyFrom(floor, time.Now(), g.Verifier.Now())}
}

// BeforeAnyFrom returns a time at which no post with an ID of at least floor can have been saved. The network's clock shows networkNow at now.
func BeforeAnyFrom(floor posting.ID, now, networkNow time.Time) time.Time {
	return now.Add(floor.Time().Sub(networkNow) - posting.ClockSlack - time.Second)
}
