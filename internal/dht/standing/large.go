package standing

import (
	"slices"
	"time"
)

// Shares exclude each other only among the same electors. Where some tables hold part of the ring, a Split peer
// therefore saves no writes, and a re-formed set saves only past members that are fenced.

const (
	// largeFrom is the least network in which a table may hold part of the ring: 85% of the 512 at which they begin to.
	largeFrom = 435
	// clearlyLarge is far enough above that for every member to have noticed.
	clearlyLarge = 512
	// largeHours is how long such a table may then last beyond a cut. It is a day, and the hours lost by rounding down.
	largeHours = uint8(LostAfter/time.Hour) + 4
)

// largeFor returns the whole hours of running time for which some table may still hold part of the ring.
func (s *State) largeFor(now Time) uint8 {
	return uint8(max(s.largeUntil-now.Running, 0) / time.Hour)
}

// noteLarge takes in a census's signs of such a table. A few liars cannot give one, and passing one on never prolongs it.
func (s *State) noteLarge(c *Census, now Time) {
	said := []uint8{0}
	for _, v := range c.voters[:c.asked] {
		if v.heard {
			said = append(said, min(v.LargeFor, largeHours))
		}
	}
	slices.Sort(said)
	hours := said[len(said)-1-len(said)*manyShare/100]
	if c.sparse || c.listed >= largeFrom {
		hours = largeHours
	}
	// The next report is rounded down at once, so an hour more than that is no news.
	if hours > s.largeFor(now)+1 {
		s.largeUntil = now.Running + time.Duration(hours)*time.Hour
		s.saveSoon()
	}
	if s.level == Whole && (c.sparse || c.counted >= clearlyLarge) {
		s.clearUntil = c.began.Elapsed + LongAway
	}
	if s.largeUntil != 0 && now.Running > s.largeUntil && s.level == Whole {
		s.largeUntil = 0
		s.saveSoon()
	}
}

// large reports whether some table may hold only part of the ring.
func (s *State) large() bool { return s.largeUntil != 0 || s.arc.From != s.arc.To }

// share returns the part of the baseline that makes the peer Whole. It is lower if no Split side can be saving writes,
// as three in four voters must say. A sample may be lucky, so the table must bear that share out.
func (c *Census) share() int {
	agrees := func(v *voter) bool { return v.LargeFor > 0 }
	if c.large && reaches(largeShare, c.live, c.counted) && reaches(ampleShare, c.others(agrees), c.Answers()) {
		return largeShare
	}
	return wholeShare
}
