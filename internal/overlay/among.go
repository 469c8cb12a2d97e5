package overlay

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/transport"
)

// shortWeight is the chance of a peer that is short of upload, against that of another.
const shortWeight = 0.05

// Among draws up to n other members on an arc from those that this peer knows to be well. A contact
// stands for the members around it, so that many peers' draws fall evenly on the arc.
func (rt *router) Among(arc ring.Arc, n int) []peerid.Peer {
	type ticket struct {
		peer peerid.Peer
		draw float64
	}
	rt.mu.Lock()
	defer rt.mu.Unlock()
	var tickets []ticket
	enter := func(m Member, weight float64) {
		if arc.Contains(m.Pos) && m.ID != rt.id && !rt.near.suspected(m.ID) && !rt.distrusted(m.ID) {
			if rt.ep.Short(m.ID) {
				weight *= shortWeight
			}
			tickets = append(tickets, ticket{m.Peer, rt.rng.ExpFloat64() / weight})
		}
	}
	view, size := rt.near.currentView(), rt.near.size()
	for _, m := range view.Members {
		enter(*m, 1)
	}
	for _, c := range rt.contacts.list {
		if c.state == healthy && (len(view.Members) == 0 || !view.Arc.Contains(c.Pos)) {
			enter(c.Member, ContactSpacing(1/size)*size)
		}
	}
	slices.SortFunc(tickets, func(a, b ticket) int { return cmp.Compare(a.draw, b.draw) })
	peers := make([]peerid.Peer, min(n, len(tickets)))
	for i := range peers {
		peers[i] = tickets[i].peer
	}
	return peers
}

// Picked returns up to n members on an arc, or none unless the table has all of it. Tables that differ a little
// mostly pick the same ones for the same lot.
func (rt *router) Picked(arc ring.Arc, lot uint64, n int) (peers []peerid.Peer) {
	rt.mu.Lock()
	defer rt.mu.Unlock()
	view := rt.near.currentView()
	if !view.Arc.Contains(arc.From) || !view.Arc.Contains(arc.To) {
		return nil
	}
	var members []*Member
	for _, m := range view.Members {
		if arc.Contains(m.Pos) && m.ID != rt.id && !rt.near.suspected(m.ID) {
			members = append(members, m)
		}
	}
	draw := func(m *Member) uint64 { return rand.NewPCG(lot, uint64(m.Pos)).Uint64() }
	slices.SortFunc(members, func(a, b *Member) int { return cmp.Compare(draw(a), draw(b)) })
	for _, m := range members[:min(len(members), n)] {
		peers = append(peers, m.Peer)
	}
	return peers
}

// TokenOf returns the proof of our address that a contact has given, or else the zero Token.
func (rt *router) TokenOf(p peerid.Peer) (token transport.Token) {
	rt.withContact(p, func(c *contact) { token = c.token })
	return token
}

// ContactSpacing is the mean share of the ring between a peer's contacts, given that between members.
func ContactSpacing(gap float64) float64 { return float64(spacing(1/gap)) / ringSize }
