package overlay

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/net/transport"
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
	tickets := make([]ticket, 0, n+1) // the lowest draws so far, in order
	enter := func(m *Member, weight float64) {
		// Nearly every draw loses, which spares looking the member up.
		draw := rt.rng.ExpFloat64() / weight
		if n == 0 || len(tickets) == n && draw >= tickets[n-1].draw {
			return
		}
		if m.ID == rt.id || rt.near.suspected(m.ID) || rt.distrusted(m.ID) {
			return
		}
		if rt.ep.Short(m.ID) {
			draw /= shortWeight
		}
		at, _ := slices.BinarySearchFunc(tickets, draw, func(t ticket, draw float64) int { return cmp.Compare(t.draw, draw) })
		tickets = slices.Insert(tickets, at, ticket{m.Peer, draw})
		tickets = tickets[:min(n, len(tickets))]
	}
	view, size := rt.near.currentView(), rt.near.size()
	for _, stretch := range view.on(arc) {
		for _, m := range stretch {
			enter(m, 1)
		}
	}
	for _, c := range rt.contacts.list {
		if c.state == healthy && arc.Contains(c.Pos) && (len(view.Members) == 0 || !view.Arc.Contains(c.Pos)) {
			enter(&c.Member, ContactSpacing(1/size)*size)
		}
	}
	peers := make([]peerid.Peer, len(tickets))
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
