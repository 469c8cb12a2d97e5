package quorum

import (
	"slices"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/dht/overlay"
)

// A peer counts as a replica on the word of our own table, of three contacts, of one contact and two other
// replicas, or of three replicas. So neither two contacts nor two replicas can bring in an accomplice.
// Whoever names it, it must also lie among the first seven members: anyone can check a place, so most
// contacts must have named a member at least as far behind the position.

// roster weighs what contacts and replicas say about who the replicas are.
type roster struct {
	routes []overlay.Route
	words  map[peerid.ID]lease.Set
	// over says that no more routes will come.
	over bool
	// members is Link.Members. A route that names fewer is old or a lie, and makes a quorum no smaller.
	members int
}

func fiveOf(route overlay.Route) lease.Set {
	return route.Peers[:min(len(route.Peers), ring.Replicas)]
}

func (r *roster) addRoute(route overlay.Route) { r.routes = append(r.routes, route) }

func (r *roster) close() { r.over = true }

// small reports whether the network has too few members to fill a set, and so to do without any two of its contacts.
func (r *roster) small() bool {
	full := func(route overlay.Route) bool { return len(route.Peers) >= ring.Replicas }
	return r.members < ring.Replicas && !slices.ContainsFunc(r.routes, full)
}

// alone reports whether the lookup is over with one route, because the network has no second contact.
func (r *roster) alone() bool { return r.over && len(r.routes) == 1 && r.small() }

// enough reports whether some of the routes are a word to go by.
func (r *roster) enough(which func(overlay.Route) bool) bool {
	contacts := 0
	for _, route := range r.routes {
		if which(route) {
			if route.Local || r.alone() {
				return true
			}
			contacts++
		}
	}
	return contacts >= ring.Quorum || contacts == ring.Quorum-1 && r.small()
}

// addWord notes the set that a peer names, and reports whether it is worth following.
func (r *roster) addWord(from peerid.ID, set lease.Set) bool {
	if r.words == nil {
		r.words = make(map[peerid.ID]lease.Set, ring.Replicas)
	}
	r.words[from] = set
	return slices.ContainsFunc(r.routes, naming(from, overlay.RoutePeers))
}

// naming selects the routes that have id among their first n peers.
func naming(id peerid.ID, n int) func(overlay.Route) bool {
	return func(route overlay.Route) bool { return lease.Set(route.Peers[:min(len(route.Peers), n)]).Has(id) }
}

// routed reports whether enough routes have id among their first n peers.
func (r *roster) routed(id peerid.ID, n int) bool { return r.enough(naming(id, n)) }

// settled reports whether enough contacts agree on most of the replicas. Until then, the few that
// liars and honest contacts both name could make a quorum in which no true replica has a say.
func (r *roster) settled() bool {
	needs := r.needs()
	return slices.ContainsFunc(r.routes, func(route overlay.Route) bool {
		return Count(fiveOf(route), func(p peerid.Peer) bool { return r.routed(p.ID, ring.Replicas) }) >= needs
	})
}

// routedBy reports whether a peer has already named id as a contact. Replicas are often contacts too.
func (r *roster) routedBy(contact, id peerid.ID) bool {
	return slices.ContainsFunc(r.routes, func(route overlay.Route) bool { return route.From.ID == contact && fiveOf(route).Has(id) })
}

func (r *roster) vouchesFor(id peerid.ID) bool {
	if r.routed(id, ring.Replicas) {
		return true
	}
	witnesses := 0
	for witness, set := range r.words {
		if witness != id && set.Has(id) && !r.routedBy(witness, id) && r.routed(witness, overlay.RoutePeers) {
			witnesses++
		}
	}
	return witnesses >= ring.Quorum || witnesses == ring.Quorum-1 && slices.ContainsFunc(r.routes, naming(id, ring.Replicas))
}

// reach reports whether enough routes extend to a place, and whether those are as many as its distance calls for.
func (r *roster) reach(place ring.Position) (reached, surely bool) {
	names := func(route overlay.Route) bool { return len(route.Peers) > 0 }
	reaches := func(route overlay.Route) bool { return names(route) && route.Arc.Contains(place) }
	if slices.ContainsFunc(r.routes, func(route overlay.Route) bool { return route.Local && reaches(route) }) {
		return true, true
	}
	voices := Count(r.routes, reaches)
	if !r.enough(reaches) || 2*voices <= Count(r.routes, names) {
		return false, false
	}
	way := ring.Arc{From: r.routes[slices.IndexFunc(r.routes, reaches)].Arc.From, To: place}
	return true, r.over || voices >= overlay.Voices(way, float64(r.members)) || r.small()
}

// skipped returns the peers that some contact puts before id, and that every contact who names id leaves out. A
// stale table misses one or two. A liar who names accomplices must pass over the true replicas, whose places anyone can check.
func (r *roster) skipped(id peerid.ID) (nearer []peerid.ID) {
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
		return slices.ContainsFunc(route.Peers, func(p peerid.Peer) bool { return len(r.skipped(p.ID)) > 0 })
	})
}

func (r *roster) needs() int {
	largest := 0
	for _, route := range r.routes {
		largest = max(largest, len(fiveOf(route)))
	}
	if largest == 0 || len(r.routes) == 1 && !r.routes[0].Local && !r.alone() {
		return ring.Quorum
	}
	return max(largest, min(r.members, ring.Replicas))/2 + 1
}
