package overlay

import (
	"slices"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/standing"
)

// A full table sees three naps begin or end each second. In a distant band those need no message of their own:
// a part's sum differs by the hash of the member that has gone or come back, and this table has its record.

// newsTime is how long a change is news: partners further from its member may lack it, or others dispute it.
const newsTime = 5 * roundTime / 2

// change is a member that a partner lacks or, if it is back, one that the partner holds and we have taken out.
type change struct {
	*entry
	back bool
	// adds is what it does to the sum of its part.
	adds uint16
	// toldFrom is how far from the member the partner is, or 0 if that is not to be remembered.
	toldFrom uint64
}

// explain returns the one or two changes that add up to a difference, or nil.
func explain(difference uint16, possible []change) []change {
	if i := slices.IndexFunc(possible, func(c change) bool { return c.adds == difference }); i >= 0 {
		return possible[i : i+1]
	}
	for i, first := range possible {
		for _, second := range possible[:i] {
			if first.adds+second.adds == difference {
				return []change{first, second}
			}
		}
	}
	return nil
}

// changes reads naps from a partner's sums of the wanted parts, and returns the parts that those do not explain.
func (t *table) changes(s Span, wanted uint64, theirs []uint16) (found []change, unexplained uint64) {
	possible, differences := make([][]change, s.Parts), slices.Clone(theirs)
	for e := range t.within(s.Arc) {
		if s.holds(e.pos, wanted) {
			part, hash := s.part(e.pos), uint16(e.hash(s))
			possible[part] = append(possible[part], change{entry: e, adds: -hash})
			differences[part] -= hash
		}
	}
	for _, e := range t.gone {
		if e.hearsay && s.holds(e.pos, wanted) && t.at(e.pos) == nil {
			part := s.part(e.pos)
			possible[part] = append(possible[part], change{entry: e, back: true, adds: uint16(e.hash(s))})
		}
	}
	for part, difference := range differences {
		if wanted>>part&1 == 0 || difference == 0 {
			continue
		}
		// An empty part may lie beyond the partner's table, and a crowded one has a pair for any difference.
		var cause []change
		if theirs[part] != 0 && len(possible[part]) <= 4*partSize {
			cause = explain(difference, possible[part])
		}
		if found = append(found, cause...); cause == nil {
			unexplained |= 1 << part
		}
	}
	return found, unexplained
}

// followNaps takes the changes that a partner is believed about, and returns those that need a ping.
// Belief flows only outwards, so a lie dies out. It takes one member at most from any route, and few from a band.
func (o *Overlay) followNaps(partner peerid.Peer, s Span, found []change) (doubtful []change) {
	now, there := o.clock.Elapsed(), o.Place(partner)
	naps := 0
	for _, c := range found {
		naps += btoi(!c.back)
	}
	credible := o.level() == standing.Whole && naps <= int(s.Parts)/4+1
	for _, c := range found {
		c.toldFrom = distance(there, c.pos)
		nearer := c.toldFrom < distance(o.self.Pos, c.pos)
		undoes := c.since != 0 && now-c.since < spreadTime
		switch {
		case !nearer && (undoes || c.back): // it knows no better than we do
		case now-c.since < newsTime && c.source != 0 && c.source < c.toldFrom: // or than the partner that told us
		case nearer && !undoes && credible && (c.back || !o.napsBeside(c.entry)):
			o.apply(c)
		default:
			doubtful = append(doubtful, c)
		}
	}
	return doubtful
}

// napsBeside reports whether a member that could be in one route with e has just been taken out.
func (o *Overlay) napsBeside(e *entry) bool {
	now := o.clock.Elapsed()
	for _, gone := range o.table.gone {
		if now-gone.since < newsTime && o.table.rank(gone.pos, e.pos) < RoutePeers {
			return true
		}
	}
	return false
}

// apply makes a change, unless the table has moved on.
func (o *Overlay) apply(c change) {
	switch holder := o.table.at(c.pos); {
	case c.back && holder == nil && o.table.gone[c.Peer.ID] == c.entry:
		o.admit(&entry{Record: c.Record, pos: c.pos, source: c.toldFrom})
	case !c.back && holder == c.entry:
		c.hearsay, c.votes, c.source = true, nil, c.toldFrom
		o.evict(c.entry)
	}
}
