package overlay

import (
	"iter"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

const (
	// A table holds the whole network up to wholeTable members, which is under a third of a table at
	// full size and spares every lookup. In a sparse network it does so only up to smallTable.
	wholeTable, smallTable = 512, 128
	// A full network has fullSize members, and its tables fullTable.
	fullSize, fullTable = 200_000, 1789
	// maxLive and maxGone bound a table. The rule gives 8,000 members to a network of 4 million.
	maxLive = 8192
	maxGone = 2048
	// forgetAfter is how long an eviction is remembered.
	forgetAfter = time.Hour
	halfRing    = uint64(1) << 63
	ringSize    = float64(1 << 64)
)

// direction is a way round the ring.
type direction int

const (
	behind direction = iota
	ahead
)

// from returns the position at the given distance from pos.
func (d direction) from(pos ring.Position, distance uint64) ring.Position {
	if d == behind {
		return pos - ring.Position(distance)
	}
	return pos + ring.Position(distance)
}

// arc returns the positions between two distances from pos.
func (d direction) arc(pos ring.Position, near, far uint64) ring.Arc {
	if d == behind {
		near, far = far, near
	}
	return ring.Arc{From: d.from(pos, near), To: d.from(pos, far)}
}

// to returns the distance from pos to other, going this way.
func (d direction) to(pos, other ring.Position) uint64 {
	if d == behind {
		return uint64(pos - other)
	}
	return uint64(other - pos)
}

// entry is a record in a table.
type entry struct {
	pos ring.Position
	Record
	votes    []Vote
	since    time.Duration // when it was admitted or, if gone, evicted; 0 if it came with the table
	left     *departure    // if gone, and its key has been live in this table
	greeted  uint64        // the incarnation of ours that we last introduced to it
	lackedBy uint64        // the ID prefix of the last partner, if that one lacked it
	source   uint64        // how far from it the partner was whose sums showed it gone or back, or 0
	disowned bool          // two successive partners lacked it
	silent   bool          // it has failed our latest probe
	accused  bool          // it has been silent for long enough to earn our vote
	hearsay  bool          // it was evicted without votes, on a partner's word
	proven   bool          // it has shown us that it receives at its address
	shown    *Member       // for views to share
}

func (e *entry) member() Member { return Member{Peer: e.Peer, Pos: e.pos} }

func (e *entry) fact(evicted bool) Fact {
	return Fact{Record: e.Record, Votes: slices.Clone(e.votes), Evicted: evicted}
}

// table is a neighbourhood: the members within some distance of a position.
type table struct {
	center ring.Position
	reach  [2]uint64            // by direction, how far the table is complete; halfRing at most
	loaded bool                 // false until it has first been filled
	live   []*entry             // sorted by position, one for each
	gone   map[peerid.ID]*entry // evicted
	// outgrown is the size that the table estimated right after it stopped holding the whole
	// ring. It keeps a low estimate from widening it again and again.
	outgrown float64
	// widening says that it was last meant to hold the whole ring. It may learn that the network is too large for that on the way.
	widening bool
}

func newTable(center ring.Position) *table {
	return &table{center: center, gone: map[peerid.ID]*entry{}, outgrown: math.Inf(1)}
}

func (t *table) arc() ring.Arc {
	return ring.Arc{From: behind.from(t.center, t.reach[behind]), To: ahead.from(t.center, t.reach[ahead])}
}

func (t *table) search(pos ring.Position) int {
	return sort.Search(len(t.live), func(i int) bool { return t.live[i].pos >= pos })
}

// at returns the live entry that holds pos, if any.
func (t *table) at(pos ring.Position) *entry {
	if i := t.search(pos); i < len(t.live) && t.live[i].pos == pos {
		return t.live[i]
	}
	return nil
}

// find returns the live entry of id at pos, if any.
func (t *table) find(id peerid.ID, pos ring.Position) *entry {
	if e := t.at(pos); e != nil && e.Peer.ID == id {
		return e
	}
	return nil
}

// put makes e the holder of its position, if there is room.
func (t *table) put(e *entry) {
	e.keepProof(t.gone[e.Peer.ID])
	switch i := t.search(e.pos); {
	case i < len(t.live) && t.live[i].pos == e.pos:
		e.keepProof(t.live[i])
		t.live[i] = e
	case len(t.live) < maxLive:
		t.live = slices.Insert(t.live, i, e)
	}
	delete(t.gone, e.Peer.ID)
}

// remove takes id out of the live entries.
func (t *table) remove(id peerid.ID, pos ring.Position) {
	if t.find(id, pos) != nil {
		i := t.search(pos)
		t.live = slices.Delete(t.live, i, i+1)
	}
}

// bury records an eviction.
func (t *table) bury(e *entry) {
	if e.left = t.departed(e.Peer.ID); t.find(e.Peer.ID, e.pos) != nil {
		e.left = &departure{e.pos, e.since}
	}
	e.keepProof(t.at(e.pos))
	t.remove(e.Peer.ID, e.pos)
	if t.gone[e.Peer.ID] = e; len(t.gone) > maxGone {
		delete(t.gone, t.leastMissed().Peer.ID)
	}
}

// tidy forgets old evictions and whatever lies outside the arc.
func (t *table) tidy(now time.Duration) {
	arc := t.arc()
	t.live = slices.DeleteFunc(t.live, func(e *entry) bool { return !arc.Contains(e.pos) })
	maps.DeleteFunc(t.gone, func(_ peerid.ID, e *entry) bool {
		return now-e.since > forgetAfter || !arc.Contains(e.pos)
	})
}

// members yields the live members on the arc, in ring order.
func (t *table) members(yield func(Member) bool) {
	arc := t.arc()
	for _, e := range t.live {
		if arc.Contains(e.pos) && !yield(e.member()) {
			return
		}
	}
}

// shownMembers is members, for a view.
func (t *table) shownMembers() []*Member {
	arc, shown := t.arc(), make([]*Member, 0, len(t.live))
	for _, e := range t.live {
		if e.shown == nil {
			e.shown = new(e.member())
		}
		if arc.Contains(e.pos) {
			shown = append(shown, e.shown)
		}
	}
	return shown
}

// from yields the live entries once round the ring, from pos outwards. One at pos is left out.
func (t *table) from(pos ring.Position, d direction) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		n, first, step := len(t.live), t.search(pos), 1
		if d == behind {
			first, step = first-1, -1
		}
		for i := range n {
			if e := t.live[(first+i*step+n)%n]; e.pos != pos && !yield(e) {
				return
			}
		}
	}
}

// side returns the n nearest entries in one direction from pos.
func (t *table) side(pos ring.Position, d direction, n int) []*entry {
	side := make([]*entry, 0, min(n, len(t.live)))
	for e := range t.from(pos, d) {
		if len(side) == n {
			break
		}
		side = append(side, e)
	}
	return side
}

// around returns the n nearest entries on each side of pos, each once.
func (t *table) around(pos ring.Position, n int) []*entry {
	if len(t.live) <= 2*n {
		return t.side(pos, ahead, 2*n)
	}
	return append(t.side(pos, ahead, n), t.side(pos, behind, n)...)
}

// within yields the live entries on an arc.
func (t *table) within(arc ring.Arc) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		n, first := len(t.live), t.search(arc.From+1)
		for i := range n {
			if e := t.live[(first+i)%n]; !arc.Contains(e.pos) || !yield(e) {
				return
			}
		}
	}
}

// rank is the number of members between two positions, the shorter way round.
func (t *table) rank(a, b ring.Position) int {
	if a == b {
		return 0
	}
	a, b = min(a, b), max(a, b)
	inside := t.search(b) - t.search(a+1)
	outside := len(t.live) - inside
	for _, end := range [...]ring.Position{a, b} {
		if t.at(end) != nil {
			outside--
		}
	}
	return min(inside, outside)
}

// nearArc reaches to the n-th member on each side of the center, or is the whole ring if
// there are not that many.
func (t *table) nearArc(n int) ring.Arc {
	if len(t.live) <= 2*n+1 {
		return ring.Arc{From: t.center, To: t.center}
	}
	return ring.Arc{From: t.side(t.center, behind, n)[n-1].pos - 1, To: t.side(t.center, ahead, n)[n-1].pos}
}

// size estimates the number of members in the network.
func (t *table) size() float64 {
	size := float64(len(t.live)) / t.arc().Share()
	// In a burst of joins the nearest members are known long before the rest. By chance alone,
	// they are three times as dense as the rest for one peer in 50,000.
	if near := 2 * pushRanks / t.nearArc(pushRanks).Share(); len(t.live) > 2*pushRanks+1 && near > 3*size {
		return near
	}
	return max(size, 1)
}

func wholeUpTo(rules network.Rules) float64 {
	if rules.Sparse {
		return smallTable
	}
	return wholeTable
}

// radius is how far a table should reach each way in a network of the given size: to
// 2*sqrt(size) members, or half of wholeTable if that is more.
func radius(rules network.Rules, size float64) uint64 {
	switch {
	case size <= wholeUpTo(rules) || rules.Wide && size <= fullTable:
		return halfRing
	case rules.Wide && size < fullSize:
		return uint64(fullTable / 2 / size * ringSize)
	case !rules.Sparse && 4*math.Sqrt(size) < wholeTable:
		return uint64(wholeTable / 2 / size * ringSize) // neighbours' tables must not differ much, or their shares would not overlap
	}
	return uint64(2 / math.Sqrt(size) * ringSize)
}

// slack returns the part of its radius by which a table may be too wide or too narrow. Neighbours' baselines must be
// nearly the same, or both sides of a cut could have a Whole share of theirs. A table of a few dozen would never rest.
func slack(rules network.Rules) uint64 {
	if rules.Sparse {
		return 6
	}
	return 16
}

// fit narrows a table that has grown too wide, and returns the radius that it should have.
func (t *table) fit(rules network.Rules) uint64 {
	size := t.size()
	if !isWhole(t.arc()) && size > 0.85*t.outgrown {
		size = max(size, wholeUpTo(rules)+1)
	}
	want, wasWhole := radius(rules, size), isWhole(t.arc()) || t.widening
	t.widening = want == halfRing
	for d, reach := range t.reach {
		if reach > want+want/slack(rules) {
			t.reach[d] = want
		}
	}
	if wasWhole && want < halfRing {
		t.outgrown = float64(len(slices.Collect(t.within(t.arc())))) / t.arc().Share()
	}
	return want
}
