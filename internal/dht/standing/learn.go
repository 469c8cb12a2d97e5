package standing

// Members seat a newcomer one by one. If a loss ends that, those who have yet to seat it deny it their votes, which can
// cost a bare majority its level. But a seat shows that a Whole share had met the member, so they may copy it.

// awaitsFirstSeat reports whether it is entering, and this peer has no vote against it to keep.
func (st *seat) awaitsFirstSeat() bool {
	return st.live && !st.counts && st.cameAt != 0 && st.left == Time{}
}

// backs reports whether neither has struck the other, though it may have yet to seat the asker. That gives the asker
// no level, but lets its vote count for those who have seated both.
func (v *voter) backs() bool {
	return v.sides() || v.FirstSeat && v.firm() && !v.Returning
}

// mayLearnSeats reports whether the peer remembers all that it has dropped within a day.
func (s *State) mayLearnSeats() bool {
	total, _ := s.size()
	return !s.Borrows() && !s.large() && total <= memoryRanks
}

// learnSeats seats those whom many voters have seated. Among under half of the baseline, those could all be liars.
func (s *State) learnSeats(c *Census, now Time) {
	side := c.count((*voter).sides)
	if c.before == Whole || 2*side < c.total() {
		return
	}
	for i, p := range c.proposals {
		st := s.find(p.subject)
		if p.kind() != enter || st == nil || !st.awaitsFirstSeat() {
			continue
		}
		seating := c.others(func(v *voter) bool { return v.enrolled() && v.sides() && v.Alive>>i&1 == 1 })
		if seating > 1 && 100*seating > manyShare*side {
			s.enter(st, now)
			s.heardOf = max(s.heardOf, c.listedByMany())
			s.saveSoon()
		}
	}
}
