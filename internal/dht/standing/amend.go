package standing

// amend makes the changes of the baseline that a census allows.
func (s *State) amend(c *Census, now Time) {
	s.contested = nil
	amended := *c
	for i, p := range c.proposals {
		switch st := s.find(p.subject); {
		case st == nil:
		case p.kind() == oust && !st.live:
			s.settleOusting(st, c, i)
		case p.kind() == enter && st.live && c.passes(c.agreesTo(i)):
			s.settleEntering(st, &amended, now)
		case p.kind() == leave && st.struck && !st.live:
			s.settleLeaving(st, c, i, now)
		}
	}
	s.strikeEvicted(c, &amended, now)
	if s.level == Whole {
		s.noteLongerLists(c, now)
		s.tidy(now)
	}
}

// settleEntering waits for a member that has yet to give up an old baseline. Once it counts, its longer list
// would pass for news, and cost this peer its level.
func (s *State) settleEntering(st *seat, c *Census, now Time) {
	behind := func(v *voter) bool { return v.Member == st.Member && v.enrolled() && v.Level == CutOff }
	mayEnter := (s.level == Whole || st.struck) && c.others(behind) == 0
	if st.struck && st.counts || mayEnter && c.bears(st.Member, (*voter).seat) {
		s.enter(st, now)
	}
}

func (s *State) settleOusting(st *seat, c *Census, motion int) {
	alive := c.others(func(v *voter) bool { return v.Alive>>motion&1 == 1 }) > 0
	st.ousted = c.prevails(c.agreesTo(motion)) && c.lendersAgreeTo(motion)
	if st.contested = !st.ousted && (st.contested || alive); st.contested {
		s.contested = append(s.contested, st.Pos)
	}
}

// settleLeaving drops a member that a Whole share has struck. After a day a bare majority will do:
// the rest can have no majority without one of those, so only one side ever starts over.
// That takes voters who have met the member, since the others have no strike to keep.
func (s *State) settleLeaving(st *seat, c *Census, motion int, now Time) {
	agrees := c.agreesTo(motion)
	isBound := func(v *voter) bool { return v.sides() && agrees(v) && v.Alive>>motion&1 == 0 }
	votes, total := c.count(isBound), c.largest(agrees)
	switch {
	case s.level == Whole && c.passes(agrees) && c.lendersAgreeTo(motion):
		s.noteLost(st, now)
		s.drop(st, now)
	case s.level == Split && !s.Borrows() && st.longGone(now) && !c.quick && 2*votes > total:
		s.giveUp(st, now)
	}
}

// giveUp drops a member without the votes of a Whole share.
func (s *State) giveUp(st *seat, now Time) {
	st.storedUntil = st.mayHaveStoredUntil(now)
	if level, _ := s.At(now.Elapsed); level != Whole {
		s.startedOver = now.Unix
	}
	s.heardOf, st.fences = 0, false
	s.drop(st, Time{Running: now.Running})
}

// strikeEvicted strikes no more at a time than leaves a Whole share with a vote to spare, or the shares would not
// overlap. Nor may two sides that had evicted each other both strike the other when they meet.
func (s *State) strikeEvicted(c, amended *Census, now Time) {
	total, kept := s.kept()
	mayStrike := s.Borrows() || sparesBy(c.share(), kept, total) || kept == s.live() && s.tableIsEveryone(c)
	// After a mass loss a drop takes the strikes of nearly all who are left, and of those with unlucky samples too.
	strikes := s.level == Whole || c.large && mayStrike && !s.Borrows()
	for i := range s.seats {
		st := &s.seats[i]
		isDue := strikes && (mayStrike || !st.counts)
		if st.listed && !st.live && (isDue && amended.bears(st.Member, (*voter).strike) || st.longGone(now)) {
			s.strike(st)
		}
	}
	if s.level == Whole && !mayStrike && c.count((*voter).standsBy) > 0 {
		s.strikeSome(c)
	}
}

// kept counts the baseline's members, and those of them that are in the table and not struck.
func (b *baseline) kept() (total, kept int) {
	for i := range b.seats {
		st := &b.seats[i]
		total, kept = total+btoi(st.counts), kept+btoi(st.counts && st.live && !st.struck)
	}
	return total, kept
}

// strikeSome lets a baseline follow any number of resignations, as if they had come one after another. Each peer
// takes them in ring order, so that all strike the same, and stays Whole on the votes of the rest.
func (s *State) strikeSome(c *Census) {
	backs := func(v *voter) bool {
		st := s.find(v.Member)
		return v.firm() && v.seats() && st != nil && !st.struck && (st.live || v.Resigned)
	}
	unstruck := c.counted - c.struck
	for i := range s.seats {
		st := &s.seats[i]
		if !st.counts || st.live || st.struck || !reaches(ampleShare, unstruck-1, c.counted) {
			continue
		}
		if spares(c.count(func(v *voter) bool { return v.Member != st.Member && backs(v) }), c.total()) {
			s.strike(st)
			unstruck--
		}
	}
}

// tableIsEveryone reports whether all others in the table are Whole, on a baseline of just that table. Any further
// members of ours have then been dropped step by step, and this peer has missed it, as an old disk does.
func (s *State) tableIsEveryone(c *Census) bool {
	live, sketch := s.live(), s.sketchOf(func(st *seat) bool { return st.live })
	agrees := func(v *voter) bool {
		return v.enrolled() && v.Level == Whole && v.seats() &&
			int(v.Listed) == live && int(v.Counted) == live && v.Sketch == sketch
	}
	return live > 1 && c.others(agrees) == live-1
}
