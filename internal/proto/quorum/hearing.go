package quorum

import (
	"slices"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/overlay"
)

// Unheard returns the holders that have been asked and have yet to reply.
func (t *Tally[T]) Unheard() []*Respondent[T] {
	return slices.DeleteFunc(slices.Clone(t.asked), func(p *Respondent[T]) bool {
		return p.isRelay() || !p.Waiting || p.Answer != nil || p.declined || !t.isHolder(p.ID)
	})
}

// Insist asks a holder that has declined again at once. It is then unheard, and has its time anew.
func (c *Canvass[T]) Insist(p *Respondent[T]) {
	p.Insists, p.declined, p.Since = true, false, c.Now
	c.call(p)
}

// AwaitsContacts reports whether a contact that has been asked may yet answer in time. Liars are the quickest, and one
// honest route shows the nearer members that they have passed over.
func (c *Canvass[T]) AwaitsContacts() bool {
	routes := c.Routes()
	if len(routes) == 0 || !c.LookingUp() || slices.ContainsFunc(routes, func(r overlay.Route) bool { return r.Local }) {
		return false
	}
	wait := c.TimeToAnswer()
	if routes[0].Abridged {
		wait *= 2
	}
	return !c.Due(routes[0].Began.Add(wait))
}

// AskAside asks one holder for references, unless it has been asked, and returns it, or nil if too many have.
func (c *Canvass[T]) AskAside(holder peerid.Peer) *Respondent[T] {
	to := Target{Peer: holder, Standby: true, Aside: true}
	if c.find(to) == nil {
		c.add(&Respondent[T]{Target: to})
	}
	return c.find(to)
}
