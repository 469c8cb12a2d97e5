package standing

import (
	"bytes"
	"slices"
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
