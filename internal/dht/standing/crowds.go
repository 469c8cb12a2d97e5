package standing

import "slices"

// While crowds join, baselines differ by members that some peers have never met.
// These two memories keep the shares overlapping then.

// disown notes a newcomer's vote to drop a member. A peer with a baseline takes such a vote back only by another, but a
// newcomer seats whomever it meets, and its vote also makes a side with members that it has not met.
func (s *State) disown(m Motion) {
	if s.Borrows() && !s.returning && len(s.disowned) < MaxMotions && !slices.Contains(s.disowned, m) {
		s.disowned = append(s.disowned, m)
		s.saveSoon()
	}
}

// mayRecant reports whether a newcomer may be on a side with members that it has voted to drop.
// It then votes as a returner does.
func (s *State) mayRecant() bool {
	seated := func(m Motion) bool {
		for st := range s.within(m.places()) {
			if st.live && m.about(st.Member) {
				return true
			}
		}
		return false
	}
	return len(s.disowned) > 0 && (s.short || len(s.disowned) == MaxMotions || slices.ContainsFunc(s.disowned, seated))
}

// noteLongerLists follows a Whole census. The members that a peer has just seated or dropped must not make it a
// majority that leaves out those whom its voters had seated, even if a cut then takes all of those voters.
func (s *State) noteLongerLists(c *Census, now Time) {
	heardOf := 0
	justChanged := func(st seat) bool {
		return st.seatedAt == now.Running || !st.listed && st.left.Running == now.Running
	}
	if !c.sparse && !c.borrows && (s.heardOf > 0 || slices.ContainsFunc(s.seats, justChanged)) {
		listed, _ := s.listedButGuests()
		heardOf = c.listedByManyOver(listed)
	}
	if heardOf != s.heardOf {
		s.heardOf = heardOf
		s.saveSoon()
	}
}
