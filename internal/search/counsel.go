package search

import (
	"slices"

	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/wire"
)

const (
	// relaysAtFirst are asked of a reader's own choice. Of those that contacts name, it takes two from each of three.
	relaysAtFirst, namedAtFirst = ring.Replicas, perSponsor * ring.Quorum
	perSponsor                  = 2
	maxRelaysAsked              = 14
)

type recommendation struct {
	relay   peerid.Peer
	role    wire.Role
	sponsor peerid.ID
}

func recommended(sponsor peerid.ID, role wire.Role, relays []peerid.Peer) (all []recommendation) {
	for _, relay := range relays {
		all = append(all, recommendation{relay, role, sponsor})
	}
	return all
}

// counsel is what the routes of one read have advised about relays.
type counsel struct {
	// spare are the relays that have not been asked, best first, and quota is how many to ask before any fails.
	spare []recommendation
	quota int
	// live says that every adviser expects a page to prove itself.
	live bool
	// long says that the read is of a long page.
	long bool
	// drawn is set once relays have been drawn from our own tables.
	drawn bool
	// cold counts the routes that advise no relays, and shields those that leave the replicas out.
	cold, shields int
}

func (c *counsel) note(route overlay.Route, self peerid.ID, within func(reach float64) []peerid.Peer) {
	advice := wire.DecodeNote[wire.Advice](route.Note)
	if advice.Relayed() {
		c.live = advice.Live && (c.live || c.quota == 0)
		c.shields += btoi(len(route.Peers) == 0)
		c.spare = append(recommended(route.From.ID, wire.AsRelay, advice.Relays[:min(len(advice.Relays), hot.RelaysAdvised)]), c.spare...)
		if len(advice.Relays) > 0 || advice.Flare && !c.drawn {
			c.quota = max(c.quota, min(c.quota+perSponsor+btoi(advice.Flare), namedAtFirst-btoi(advice.Flare)))
		} else if !c.drawn {
			c.quota = max(c.quota, relaysAtFirst)
		}
		if advice.Reach > 0 && !c.drawn {
			own := recommended(self, wire.AsRelay, within(min(advice.Reach.Share(), hot.MaxReach)))
			c.spare, c.drawn = append(c.spare, own...), true
			// The contact is the last resort. It may have no part in the tree, and so cannot know that long pages must yield.
			if !c.long {
				c.spare = append(c.spare, recommendation{route.From, wire.AsRelay, route.From.ID})
			}
		}
		if advice.Flare { // the tree is still cold, so the contacts make up the quorum
			c.spare, c.quota = slices.Insert(c.spare, 0, recommendation{route.From, wire.AsRelay, self}), c.quota+1
		}
	} else {
		c.cold++
	}
}

// next takes the best spare relay. A third of one contact's adds nothing to a quorum while another's has fewer than two.
func (c *counsel) next(hopeful []*pagePeer, self peerid.ID) recommendation {
	share := func(r recommendation) int {
		return quorum.Count(hopeful, func(p *pagePeer) bool { return (p.Sponsor == r.sponsor || p.ID == r.sponsor) && r.sponsor != self })
	}
	i := max(slices.IndexFunc(c.spare, func(r recommendation) bool { return share(r) < perSponsor }), 0)
	next := c.spare[i]
	c.spare = slices.Delete(c.spare, i, i+1)
	return next
}

// answered returns the relays that were recommended, once each, those that have answered first, and how many have.
func (g *gather) answered() (relays []recommendation, n int) {
	var answered []peerid.ID
	for _, p := range g.relaysAsked() {
		if relays = append(relays, recommendation{p.Peer, p.Role, p.Sponsor}); hasAnswered(p) {
			answered = append(answered, p.ID)
		}
	}
	has := func(r recommendation) bool { return slices.Contains(answered, r.relay.ID) }
	for _, spare := range g.counsel.spare {
		// Several contacts may have named the same one.
		if !slices.ContainsFunc(relays, func(r recommendation) bool { return r.relay.ID == spare.relay.ID }) {
			relays = append(relays, spare)
		}
	}
	relays = asOneVoice(relays, g.suspects())
	slices.SortStableFunc(relays, func(a, b recommendation) int { return prefer(has(a), has(b)) })
	return relays, quorum.Count(relays, has)
}
