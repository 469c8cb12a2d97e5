package standing

import "time"

// The shares overlap only if each member is on one side. A peer and a copy of it can be on both, and among up to seven
// members that makes two sides of three. So a peer that may be doubled votes as one that is returning: it is none
// of a side's three, and makes nobody Whole with under 75% unless the other votes are half.
// That ends once it has itself been Whole by that rule.

// doubling says that another process may have this peer's key. Censuses that begin before until cannot end that.
type doubling struct {
	suspected bool
	// lately outlasts that by a day.
	lately bool
	// lasts is how far until lay ahead when it was set. A restart begins that time anew.
	until, lasts time.Duration
}

// MayBeDoubled notes that another process may have this peer's key, for at least some running time.
func (s *State) MayBeDoubled(now Time, atLeast time.Duration) {
	if s.doubled.suspected && s.doubled.until > now.Running+atLeast {
		return
	}
	if !s.doubled.suspected || s.doubled.lasts != atLeast {
		s.saveSoon()
	}
	s.forgetFences()
	s.doubled = doubling{true, true, now.Running + atLeast, atLeast}
}

// clearDoubling follows a Whole level by the peer's own baseline, or a census that all of the others' baseline have answered.
func (s *State) clearDoubling(began Time) {
	cleared := doubling{lately: s.doubled.lately && began.Running-s.doubled.until < LostAfter, until: s.doubled.until}
	if s.doubled != cleared && began.Running >= s.doubled.until {
		s.doubled = cleared
		s.saveSoon()
	}
}
