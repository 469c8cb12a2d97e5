package overlay

import (
	"context"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// router finds the members at any position, through contacts all round the ring. It changes no membership.
type router struct {
	*host
	near       neighbourhood
	wakeUpkeep async.Signal

	// host.mu guards these.
	contacts contacts
	others   strangers
	// usedAt is when the peer started, or last looked up a position for a search or a write.
	usedAt time.Duration
}

// neighbourhood is all that routing and the services for joiners know of membership. Its methods need host.mu.
type neighbourhood interface {
	// whoAmI returns this peer's place, and whether it is a member.
	whoAmI() (Member, bool)
	status() Status
	size() float64
	realm() network.Realm
	// lists reports whether a peer is in the table.
	lists(peerid.Peer) bool
	currentView() *View
	// covers reports whether this peer can answer for a position from its own table.
	covers(ring.Position) bool
	// routes is covers, or that it has long been cut off and has only its old table to go by.
	routes(ring.Position) bool
	// around returns up to n members of the table on each side of a position, even without standing.
	around(pos ring.Position, n int) []Member
	signers(pos ring.Position, goneFor time.Duration) []peerid.ID
	suspected(peerid.ID) bool
	// heardFrom is told of each reply, and contactsChanged of each new contact.
	heardFrom(Member, Status)
	contactsChanged()
}

func newRouter(h *host, near neighbourhood) *router {
	return &router{
		host: h, near: near, wakeUpkeep: async.NewSignal(), usedAt: h.clock.Elapsed(),
		others: strangers{distrusted: map[peerid.ID]time.Duration{}},
	}
}

// Rules returns the network's.
func (rt *router) Rules() network.Rules { return rt.cfg.Rules }

// withContact calls f if the peer is one.
func (rt *router) withContact(p peerid.Peer, f func(*contact)) {
	m := rt.place(p)
	rt.mu.Lock()
	defer rt.mu.Unlock()
	if c := rt.contacts.find(m); c != nil {
		f(c)
	}
}

func (rt *router) ping(ctx context.Context, p peerid.Peer, limit time.Duration) (Status, error) {
	return ask(ctx, rt, PingMethod, p, Empty{}, limit)
}

// receives reports whether a peer answers at an address for which there is only a stranger's word.
func (rt *router) receives(p peerid.Peer, within *transport.Allowance) bool {
	return rt.answersWithin(rt.ctx, p, within)
}

// CallerReceives is receives for the sender of a request, whose method Prompts.
func (rt *router) CallerReceives(request context.Context, from peerid.Peer) bool {
	return rt.answersWithin(request, from, transport.Earn(request, pingBytes))
}

func (rt *router) answersWithin(ctx context.Context, p peerid.Peer, within *transport.Allowance) bool {
	ctx, cancel := context.WithTimeout(ctx, rt.patience())
	defer cancel()
	ping := PingMethod
	ping.Within, ping.Exact = within, true
	_, err := ping.Call(ctx, rt.ep, p, Empty{})
	return answered(err)
}
