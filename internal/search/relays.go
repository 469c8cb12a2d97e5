package search

import (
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
const relaysAsked, maxRelaysAsked = 2 * ring.Quorum, 9

// relayPlan is the state of a gather's use of relays.
type relayPlan struct {
	// spare are the relays that were recommended and not yet asked.
	spare []recommendation
	// asked counts those that were, and forwarded the contacts that were asked as relays.
	asked, forwarded int
	// live says that a page is expected to prove itself, so that no quorum is asked for yet.
	live bool
	// replaced counts the refusals that have been made up for.
	replaced int32
	hedgeAt  time.Time
	// coldRoutes counts the routes that recommended none.
	coldRoutes int
	// tier is the highest that two routes have recommended, and topTier the highest that any has.
	tier, topTier uint8
}

type recommendation struct {
	relay   transport.Peer
	sponsor transport.ID
	tier    uint8
}

// divert asks the relays that a route recommends instead of its replicas.
func (g *gather) divert(route overlay.Route) bool {
	advice := wire.DecodeNote[wire.Advice](route.Note)
	if len(advice.Relays) == 0 || advice.Tier == 0 || advice.Tier > maxTier {
		g.coldRoutes++
		return g.live || g.asked > ring.Quorum
	}
	g.tier, g.topTier = max(g.tier, min(g.topTier, advice.Tier)), max(g.topTier, advice.Tier)
	g.recommend(route.From.ID, advice.Relays, advice.Tier)
	switch {
	case g.round.Asked() > g.asked+g.forwarded:
		// An earlier route has sent us to the replicas.
	case g.asked == 0 && g.lone:
		g.live = true
		g.askRelays(1, 1)
	case g.asked == 0 && advice.Live:
		g.live = true
		g.askRelays(fullPages, fullPages)
	case !g.live && g.relaying:
		// Nobody waits for a relay's refresh, so it asks for no more than a quorum needs.
		g.askRelays(min(2, 4-g.asked), 1-min(g.asked, 1))
	case !g.live:
		g.askRelays(min(ring.Quorum, relaysAsked-g.asked), 1)
	}
	return true
}

func (g *gather) recommend(sponsor transport.ID, relays []transport.Peer, tier uint8) {
	for _, relay := range relays[:min(len(relays), relaysAdvised)] {
		g.spare = append(g.spare, recommendation{relay, sponsor, tier})
	}
}

// askRelays asks up to n more relays, the latest recommended first, and some of those for records.
func (g *gather) askRelays(n, full int) {
	for before := g.asked; g.asked < min(before+n, maxRelaysAsked) && len(g.spare) > 0; g.spare = g.spare[:len(g.spare)-1] {
		next, records := g.spare[len(g.spare)-1], g.asked < before+full
		if g.round.AskRelay(next.relay, next.sponsor, g.asker(wire.RelayMethod, next.tier, func(quorum.Target) bool { return records })) {
			g.asked++
			g.hedgeAt = time.Now().Add(g.Endpoint.TypicalRTT() * 3 / 2)
			g.round.WakeAt(g.hedgeAt)
		}
	}
}

// hedgeRelays asks more relays if those asked have not made a quorum and are slow, busy or
// unconvincing. The replicas are the last resort, since sparing them is what relays are for.
func (g *gather) hedgeRelays() {
	refusals, before := g.refusals.Load(), g.asked
	switch {
	case !g.first || !g.relays:
		return
	case g.asked == 0 && refusals >= fullPages && len(g.spare) == 0 && g.replaced == 0:
		// Those who route by their own table may get no advice, and hear of the heat from the replicas.
		g.recommend(g.Endpoint.ID(), g.relaysFor(g.read.Shard.Home, queryOf(g.read.Shard, g.read.Filter), 1, 0), 1)
		g.replaced = refusals
		g.askRelays(ring.Quorum, 1)
		return
	case g.asked == 0:
		return
	case g.live && g.pagesHeard() > 0:
		g.live = false
		g.askRelays(relaysAsked, 0)
	case refusals > g.replaced:
		g.replaced++
		g.askRelays(1, 1)
	case !time.Now().Before(g.hedgeAt):
		g.askRelays(2, 1)
	default:
		return
	}
	if g.tier < shieldedTier && (g.asked == before && !time.Now().Before(g.hedgeAt) || g.coldRoutes > 1 && !g.live) {
		g.round.Undivert()
	}
}

func (g *gather) pagesHeard() int {
	return quorum.Count(g.round.Heard(), func(a quorum.Answer[wire.Page]) bool { return a.Relay })
}

// beyondDoubt accepts a relay's page that is filled by posts too new for anything among them to be
// due. It proves itself, so the hottest searches wait for the fastest relay and not for a quorum.
func (g *gather) beyondDoubt() gathered {
	if g.asked+g.forwarded == 0 {
		return gathered{}
	}
	heard := g.round.Heard()
	i := slices.IndexFunc(heard, func(a quorum.Answer[wire.Page]) bool { return a.Relay && len(a.Body.Records) > 0 })
	newest := g.pool.results(posting.FirstAt(g.dueUpTo() + 1))
	if i < 0 || len(newest) < g.want {
		return gathered{}
	}
	floor := newest[min(len(newest), g.want+g.slack)-1].ID
	age := g.Verifier.Now().Sub(floor.Time()) + posting.ClockSlack + time.Second
	return gathered{ok: true, floor: floor, responders: respondersOf(heard[i : i+1]), asOf: time.Now().Add(-age)}
}
