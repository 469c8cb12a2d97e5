package standing

import (
	"bytes"
	"slices"

	"github.com/murmur-search/murmur/internal/base/ring"
)

// yields reports whether the peer's baseline must give way to another. Two sides that have dropped each other are both Split
// when they meet, and only a Whole peer seats anyone. So the smaller side borrows, or else the one without the lowest key.
func (c *Census) yields() bool {
	ours, theirs := []voter{c.own}, []voter(nil)
	for _, v := range c.voters[:c.asked] {
		switch {
		case !v.enrolled():
		case v.counts:
			ours = append(ours, v)
		case v.Seat <= Entering && v.Level != CutOff:
			theirs = append(theirs, v)
		}
	}
	if len(theirs) != len(ours) {
		return len(theirs) > len(ours)
	}
	byKey := func(a, b voter) int { return bytes.Compare(a.ID[:], b.ID[:]) }
	return byKey(slices.MinFunc(theirs, byKey), slices.MinFunc(ours, byKey)) < 0
}

// yieldToSuccessors gives up a baseline from before those of the two who answer, as an old disk has. They would take
// its longer list for news, and so have no level to lend. Each has enrolled since this peer was last Whole, and
// counts just the three. Without those dates, theirs could be the old disks.
func (s *State) yieldToSuccessors(c *Census) {
	heard := c.Heard()
	size := len(heard) + 1
	sketch := s.sketchOf(func(st *seat) bool { return st.ID == s.self.ID || slices.Contains(heard, st.Peer) })
	succeeds := func(v *voter) bool {
		return v.Enrolled > s.wholeAt.Unix && v.seats() && !v.counts && !v.Returning &&
			int(v.Listed) == size && int(v.Counted) == size && v.Sketch == sketch
	}
	if size != ring.Quorum || c.others(succeeds) < len(heard) {
		return
	}
	s.enrol(0)
	s.Break()
	s.returning, s.surplus = true, max(c.listed-c.struck-size, 0)
}
