package standing

// An entering member's silence counts against a peer, since others may have seated it with that peer's vote. A Split
// side can neither seat nor drop one, so each that came and went would cost it a vote for good. It therefore takes
// those who come as guests, and votes to seat none until it is Whole. A silent guest is like one that it has never met.

// hosts reports whether a member that is listed now is a guest. A large network's tables also move over old members.
func (s *State) hosts() bool { return s.split && !s.Borrows() && !s.large() }

// welcomeGuests follows a Whole census. Those who have left stay guests until they are dropped.
func (s *State) welcomeGuests() {
	for i := range s.seats {
		if st := &s.seats[i]; st.guest && st.live {
			st.guest = false
			s.saveSoon()
		}
	}
}

// listedButGuests is listed for the members whom this peer may have helped to seat.
func (b *baseline) listedButGuests() (all, unstruck int) {
	for i := range b.seats {
		if st := &b.seats[i]; st.listed && !st.guest {
			all, unstruck = all+1, unstruck+btoi(!st.struck)
		}
	}
	return all, unstruck
}

// met reports whether the census takes any account of it.
func (v *voter) met() bool { return !v.guest || v.heard }

// known counts the members of which the census takes account.
func (c *Census) known() int {
	return c.listed + c.others(func(v *voter) bool { return v.guest && v.heard })
}
