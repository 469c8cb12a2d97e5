package relay

import (
	"math"
	"slices"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/hot"
)

// A hot query's relays are the members before its term's home, as far back as its heat calls for.
// The nearest are roots and read from the replicas. Every other reads from one that is about 2.5
// times nearer, so they form a tree that nobody builds, and that any peer can join by its place.
// Those beyond the term's contacts form a tree of their own, since a contact's upload goes to so large a crowd's lookups.
const (
	roots = 6
	// The outer tree's roots have a larger crowd, and are known only to a few of it.
	outerRoots = 10
	// A relay's parents lie between these parts of its own distance from the home.
	nearestParent, furthestParent = 0.25, 0.6
	// One that knows too few there goes as far as lastParent.
	lastParent = 0.9
	// A relay's first page comes as if it were this much nearer, since a reader waits for each cold relay on the way.
	coldShortcut = 0.25
	parentsKept  = 6
	// The tree of long pages begins this much further from the home than the usual one, since a root has no upload for both.
	deepTreeFrom = 1.5
	// relaysPerSearch is the members needed for each search a second. A search takes about 1.4 pages, so the
	// outer ones then send about 120 kbit/s, which fits beside the rest of a busy peer's work.
	relaysPerSearch = 0.65
	// minRelayNetwork is the number of members below which everyone is somebody's replica.
	minRelayNetwork = 32
	// knownRelays is how many of a reader's contacts must be relays for it to need no names.
	knownRelays = 10
)

// reachFor returns the share of the ring that relays a query with this many searches a second.
func reachFor(searches, gap float64) float64 {
	return min(max(searches*relaysPerSearch, 2*roots)*gap, hot.MaxReach)
}

// relaysFor draws some of the relays that serve readers.
func (r *Relay) relaysFor(home ring.Position, reach float64, n int) []peerid.Peer {
	view := r.Overlay.View()
	if view.Gap*minRelayNetwork > 1 {
		return nil
	}
	// A few relays are counted off, since chance can leave a short arc empty.
	if count := int(reach / view.Gap); count < 3*roots {
		return r.drawn(view.Predecessors(home, max(count, roots)), n)
	}
	return r.Overlay.Among(readersArc(view, home, reach), n)
}

// readersArc is hot.ReadersArc, counted off in members if the table has them all. Chance can leave a share
// of the ring with half of the relays that its crowd needs.
func readersArc(view *overlay.View, home ring.Position, reach float64) ring.Arc {
	count := int(reach / view.Gap)
	if count < 1 || count >= len(view.Members) {
		return hot.ReadersArc(home, reach)
	}
	relays := view.Predecessors(home, count)
	if len(relays) < count {
		return hot.ReadersArc(home, reach)
	}
	return ring.Arc{From: relays[count-1].Pos - 1, To: relays[int(hot.ReadersFrom*float64(count))].Pos}
}

func (r *Relay) drawn(members []overlay.Member, n int) (peers []peerid.Peer) {
	for _, i := range r.Rand.Perm(len(members)) {
		if len(peers) < n && !r.Overlay.Distrusted(members[i].ID) {
			peers = append(peers, members[i].Peer)
		}
	}
	return peers
}

// place is where this peer stands in the trees of one home.
type place struct {
	root, holder bool
	// top is where its tree begins. distance is the share of the ring to that, the shorter way unless that is from far behind it.
	top, innerTop ring.Position
	distance      float64
	// roots is how many that tree has.
	roots int
}

// placeAt is this peer's place beside a home, whatever the query.
func (r *Relay) placeAt(home ring.Position) place {
	return placeIn(r.Overlay.View(), r.Endpoint.ID(), home, 1)
}

// placeFor is its place in a topic's tree.
func (r *Relay) placeFor(key relayKey) place {
	view := r.Overlay.View()
	skipped := contactsReach(view)
	if key.depth > hot.UsualDepth {
		skipped *= deepTreeFrom
	}
	return placeIn(view, r.Endpoint.ID(), key.home.Home, skipped)
}

// placeIn puts a member in the outer tree if it is further from the home than skipped.
func placeIn(view *overlay.View, self peerid.ID, home ring.Position, skipped float64) place {
	isSelf := func(m overlay.Member) bool { return m.ID == self }
	p := place{top: home, innerTop: home, roots: roots, distance: hot.MaxReach} // as for a peer that is no member
	if i := slices.IndexFunc(view.Members, func(m *overlay.Member) bool { return isSelf(*m) }); i >= 0 {
		p.distance = ring.Arc{From: view.Members[i].Pos, To: home}.Share()
		if p.distance > hot.MaxReach {
			p.distance = 1 - p.distance
		} else if p.distance > skipped {
			p.top, p.roots, p.distance = hot.Before(home, skipped, skipped).To, outerRoots, p.distance-skipped
		}
	}
	p.holder = slices.ContainsFunc(view.Successors(home, overlay.RoutePeers), isSelf)
	p.root = view.Gap*minRelayNetwork > 1 || slices.ContainsFunc(view.Predecessors(p.top, p.roots), isSelf)
	return p
}

// contactsReach is a share of the ring before a home beyond which it has no contacts. It is a power
// of two, so that members whose tables differ a little agree on it.
func contactsReach(view *overlay.View) float64 {
	if view.Arc.From == view.Arc.To {
		return 1
	}
	return math.Exp2(math.Ceil(math.Log2(view.Arc.Share() / 2)))
}

// parentsAt draws the relays that one at this place may read from, the best placed first. With a shortcut
// below 1 it prefers those of a relay that is so much nearer to the top.
func (r *Relay) parentsAt(p place, shortcut float64) (parents []peerid.Peer) {
	if p.root { // of the outer tree, which then hangs from the edge of the inner
		p = place{top: p.innerTop, roots: roots, distance: ring.Arc{From: p.top, To: p.innerTop}.Share()}
	}
	add := func(more []peerid.Peer) {
		for _, peer := range more {
			if len(parents) < parentsKept && !slices.Contains(parents, peer) {
				parents = append(parents, peer)
			}
		}
	}
	between := func(near, far float64) []peerid.Peer {
		return r.Overlay.Among(hot.Before(p.top, near*p.distance, far*p.distance), 2*parentsKept)
	}
	add(between(nearestParent*shortcut, furthestParent*shortcut))
	add(between(0, furthestParent*shortcut))
	add(r.drawn(r.Overlay.View().Predecessors(p.top, p.roots), p.roots))
	// Beyond its table a peer knows few members.
	if len(parents) < parentsKept {
		add(between(0, furthestParent))
		add(between(furthestParent, lastParent))
	}
	return parents
}
