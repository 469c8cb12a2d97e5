package overlay

import (
	"sort"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/standing"
)

// RoutePeers is the number of members that a route names: the replicas and two standbys.
const RoutePeers = ring.Replicas + 2

// Member is a storing peer and its place.
type Member = standing.Member

// View is an immutable snapshot of a neighbourhood. A peer that stores nothing has an empty one.
type View struct {
	// Members are shared with other views, so that a change costs no copy of each.
	Members []*Member // live, sorted by Pos; this peer is among them only while it is a member
	Arc     ring.Arc  // the part of the ring in which Members is complete
	Gap     float64   // the mean share of the ring between two members
	// Contacts is the number of members among which the lookups of one position are divided.
	Contacts float64
}

// Covers reports whether the view can name the replicas and standbys of pos.
func (v *View) Covers(pos ring.Position) bool {
	if len(v.Members) == 0 || isWhole(v.Arc) {
		return len(v.Members) > 0
	}
	last := v.Members[(v.search(pos)+RoutePeers-1)%len(v.Members)]
	return len(v.Members) >= RoutePeers && v.Arc.Contains(pos) && last.Pos-pos <= v.Arc.To-pos
}

// Successors returns up to n members at or after pos, nearest first. It stops at the view's edge.
func (v *View) Successors(pos ring.Position, n int) []Member {
	return v.run(pos, n, 0, 1, func(m Member) bool { return m.Pos-pos <= v.Arc.To-pos })
}

// Predecessors returns up to n members before pos, nearest first. It stops at the view's edge.
func (v *View) Predecessors(pos ring.Position, n int) []Member {
	return v.run(pos, n, -1, -1, func(m Member) bool { return m.Pos != pos && pos-m.Pos < pos-v.Arc.From })
}

func (v *View) run(pos ring.Position, n, offset, step int, beforeEdge func(Member) bool) []Member {
	if !v.Arc.Contains(pos) {
		return nil
	}
	count, first := len(v.Members), v.search(pos)+offset
	run := make([]Member, 0, max(0, min(n, count)))
	for i := range cap(run) {
		m := *v.Members[(first+i*step+count)%count]
		if !beforeEdge(m) && (!isWhole(v.Arc) || m.Pos == pos && step < 0) {
			break
		}
		run = append(run, m)
	}
	return run
}

// on returns the members on an arc, in two stretches if it passes zero.
func (v *View) on(arc ring.Arc) [2][]*Member {
	after := func(pos ring.Position) int {
		return sort.Search(len(v.Members), func(i int) bool { return v.Members[i].Pos > pos })
	}
	first, end := after(arc.From), after(arc.To)
	if arc.From < arc.To {
		return [2][]*Member{v.Members[first:end]}
	}
	return [2][]*Member{v.Members[first:], v.Members[:end]}
}

func (v *View) search(pos ring.Position) int {
	return sort.Search(len(v.Members), func(i int) bool { return v.Members[i].Pos >= pos })
}

func isWhole(a ring.Arc) bool { return a.From == a.To }

// distance is the shorter way between two positions.
func distance(a, b ring.Position) uint64 { return uint64(min(a-b, b-a)) }
