package quorum

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/lease"
	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/transport"
)

// A peer counts as a replica on the word of our own table, of two contacts, of one contact and two other
// replicas, or of three replicas. So neither one contact nor two replicas can bring in an accomplice.
const (
	routePoints   = 3
	replicaPoints = 2
	enoughPoints  = 6
)

// roster weighs what contacts and replicas say about who the replicas are.
type roster struct {
	routes []overlay.Route
	words  map[transport.ID]lease.Set
	// alone says that the lookup is over with one route, because the network has no second contact.
	alone bool
	// members is Link.Members. A route that names fewer is old or a lie, and makes a quorum no smaller.
	members int
}

func fiveOf(route overlay.Route) lease.Set {
	return route.Peers[:min(len(route.Peers), ring.Replicas)]
}

func (r *roster) addRoute(route overlay.Route) { r.routes = append(r.routes, route) }

func (r *roster) close() {
	r.alone = len(r.routes) == 1 && max(len(r.routes[0].Peers), r.members) < ring.Replicas
}

// thirdDue returns when a third route should have come, or the zero time if none is wanted.
func (r *roster) thirdDue() (due time.Time) {
	if len(r.routes) >= ring.Quorum || slices.ContainsFunc(r.routes, func(route overlay.Route) bool { return route.Local }) {
		return due
	}
	for _, route := range r.routes {
		due = route.OthersDue
	}
	return due
}

// addWord notes the set that a peer names, and reports whether it is worth following.
func (r *roster) addWord(from transport.ID, set lease.Set) bool {
	if r.words == nil {
		r.words = make(map[transport.ID]lease.Set, ring.Replicas)
	}
	r.words[from] = set
	return r.routed(from, ring.Replicas+2) > 0
}

// routed returns the points of the routes that have id among their first n peers.
func (r *roster) routed(id transport.ID, n int) (points int) {
	for _, route := range r.routes {
		if lease.Set(route.Peers[:min(len(route.Peers), n)]).Has(id) {
			if route.Local || r.alone {
				return enoughPoints
			}
			points += routePoints
		}
	}
	return points
}

// routedBy reports whether a peer has already named id as a contact. Replicas are often contacts too.
func (r *roster) routedBy(contact, id transport.ID) bool {
	return slices.ContainsFunc(r.routes, func(route overlay.Route) bool { return route.From.ID == contact && fiveOf(route).Has(id) })
}

func (r *roster) vouchesFor(id transport.ID) bool {
	points := r.routed(id, ring.Replicas)
	for witness, set := range r.words {
		if points < enoughPoints && witness != id && set.Has(id) && !r.routedBy(witness, id) && r.routed(witness, ring.Replicas+2) >= enoughPoints {
			points += replicaPoints
		}
	}
	return points >= enoughPoints
}

// skipped returns the peers that some contact puts before id, and that every contact who names id leaves out. A
// stale table misses one or two. A liar who names accomplices must pass over the true replicas, whose places anyone can check.
func (r *roster) skipped(id transport.ID) (nearer []transport.ID) {
	var behind ring.Position
	names := func(route overlay.Route) bool { return lease.Set(route.Peers).Has(id) }
	for _, route := range r.routes {
		if i := lease.Set(route.Peers).Rank(id); i >= len(route.Behind) {
			return nil // our own table names it
		} else if i >= 0 {
			behind = max(behind, route.Behind[i])
		}
	}
	for _, other := range r.routes {
		if names(other) {
			continue
		}
		for i, at := range other.Behind {
			peer := other.Peers[i].ID
			alsoNames := func(route overlay.Route) bool { return names(route) && lease.Set(route.Peers).Has(peer) }
			if at < behind && !slices.Contains(nearer, peer) && !slices.ContainsFunc(r.routes, alsoNames) {
				nearer = append(nearer, peer)
			}
		}
	}
	return nearer
}

// contested reports whether the contacts who name some peer skip nearer ones.
func (r *roster) contested() bool {
	return slices.ContainsFunc(r.routes, func(route overlay.Route) bool {
		return slices.ContainsFunc(route.Peers, func(p transport.Peer) bool { return len(r.skipped(p.ID)) > 0 })
	})
}

func (r *roster) needs() int {
	largest := 0
	for _, route := range r.routes {
		largest = max(largest, len(fiveOf(route)))
	}
	if largest == 0 || len(r.routes) == 1 && !r.routes[0].Local && !r.alone {
		return ring.Quorum
	}
	return max(largest, min(r.members, ring.Replicas))/2 + 1
}
