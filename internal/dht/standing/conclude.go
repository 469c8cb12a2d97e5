package standing

import (
	"cmp"
	"math/bits"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
)

// Outcome is what a census calls for, beyond the new level.
type Outcome struct {
	// Refused says that most voters do not hold this peer as a member.
	Refused bool
	// Broken says that there are more breaks or contested neighbours than before.
	Broken bool
	// Unsettled says that the next census may well find more, and should follow soon.
	Unsettled bool
	// Deadlocked says that every voter has answered, and that the peer is stuck all the same.
	Deadlocked bool
}

// course is what a peer does about a census.
type course uint8

const (
	// stand takes the level that its own baseline gives.
	stand course = iota
	// lean borrows the voters' level.
	lean
	// stop ends the level.
	stop
	// retry leaves the level as it is, until the next census.
	retry
	// holdBack does so for up to a Term, within which every voter has taken a census of its own.
	holdBack
)

// reading is what a census has shown, beside what the peer had before.
type reading struct {
	// before is the level so far, which lasts a while longer, and last is what the census before found.
	before, last Level
	lasts        time.Duration
	// found is the level by the peer's own baseline.
	found Level
	// lent is the level that the voters can lend, and lentUntil its end.
	lent      Level
	lentUntil time.Duration
	// heldBackAt is since when the peer will have held back, if it does so now.
	heldBackAt time.Duration
}

// Conclude sets the level by a census, and makes the changes of the baseline that it carried.
func (s *State) Conclude(c *Census, now Time) (out Outcome) {
	if s.takeNote(c, now); s.unsure {
		return Outcome{Unsettled: true}
	}
	s.learnSeats(c, now)
	r, breaks, contested := s.read(c, now), s.breaks, len(s.contested)
	s.found, s.heldBackAt = r.found, 0
	switch s.choose(c, r, now) {
	case holdBack:
		s.heldBackAt = r.heldBackAt
		return Outcome{Unsettled: true}
	case retry:
		return Outcome{Unsettled: true}
	case stop:
		s.Lapse()
		s.yieldToSuccessors(c)
		return Outcome{Deadlocked: c.allAnswered() && len(c.Lenders()) == 0}
	case lean:
		out.Refused = c.refused()
		s.borrow(c, r.before, r.lent)
		if s.grant(r.lent, c.began, r.lentUntil); !s.Borrows() {
			out.Broken = s.breaks != breaks
			return out // its baseline counts from now on, and changes only by its own votes
		}
	case stand:
		s.stand(c, r)
	}
	s.redate(c)
	s.amend(c, now)
	s.noteSurplus(c)
	out.Broken = s.breaks != breaks || len(s.contested) > contested
	out.Unsettled = s.level == Whole && (s.changing() || s.Borrows()) || s.level == Split && c.reunited()
	out.Deadlocked = !s.Borrows() && s.Stuck(now.Elapsed) && c.allAnswered()
	return out
}

// takeNote keeps what the peer's own votes will say of this census, whatever level comes of it.
func (s *State) takeNote(c *Census, now Time) {
	s.noteLarge(c, now)
	s.forgoFences()
	c.over = true
	for _, v := range c.voters[:c.asked] {
		if st := s.find(v.Member); st != nil && v.Vote != (Vote{}) {
			s.active(st, now)
		}
	}
	if s.few = c.count((*voter).sides) < ring.Quorum; !s.few {
		s.shareSide(now) // its votes can make a side before it has a level itself
	}
	whole := c.others(func(v *voter) bool { return v.enrolled() && v.Level == Whole })
	s.relieved = whole >= min(ring.Quorum, c.Answers())
	s.doubtedVotes = c.count(func(v *voter) bool { return v.Returning })
	s.urged = s.isUrged(c, now)
	if s.unsure = c.inconclusive(); s.unsure {
		return
	}
	s.backed = c.findsWhole() || c.hasSide(func(*voter) bool { return true }) || c.makesSide((*voter).backs)
	s.rise.hear(c, now)
	if s.doubled.suspected && s.tableIsEveryone(c) {
		s.clearDoubling(c.began)
	}
	if short := c.short(); short != s.short {
		s.short = short
		s.saveSoon()
	}
}

// read weighs the votes. A borrower's own baseline counts only if it is orphaned, which enrols it.
func (s *State) read(c *Census, now Time) reading {
	r := reading{found: c.finding(), last: s.found, heldBackAt: cmp.Or(s.heldBackAt, c.began.Elapsed)}
	r.before, r.lasts = s.At(now.Elapsed)
	lent, left := c.lent()
	r.lent, r.lentUntil = lent, c.began.Elapsed+left
	if !c.borrows {
		return r
	}
	// A young network whose founder is lost has only newcomers, and nobody to lend. But no number
	// of newcomers outvotes a quorum of elders, who may be going on without having heard of them.
	s.elders = cmp.Or(c.elders(), s.elders)
	young := s.elders > 0 && s.elders-c.others((*voter).enrolled) < ring.Quorum
	// Nor is it an orphan beside a lender that owes its level to members who are out of reach.
	orphaned := s.newcomer && s.wholeAt.Unix != 0 && young && lent == CutOff && !c.missesMost() && r.found == Whole
	if s.enrol(int64(btoi(orphaned)) * c.began.Unix); !orphaned {
		r.found = CutOff
	}
	return r
}

func (s *State) choose(c *Census, r reading, now Time) course {
	patient := c.began.Elapsed-r.heldBackAt < Term
	switch {
	case r.votersLag(c), r.mayBeUnlucky(c):
		return retry
	case r.betterLent(c, now):
		// Its side may need the vote that a borrower has no more, and may just have stalled or restarted.
		if patient && !c.borrows && r.found == CutOff && r.lent == Split && c.isCounted() {
			return holdBack
		}
		return lean
	case r.majorityStays(c):
		return retry
	case r.found == CutOff:
		return stop
	}
	parted := r.found == Split && !c.reunited()
	switch {
	case parted && s.rise.goesOn(now):
		return retry
	case patient && r.before == CutOff && !s.short && c.overruled():
		return holdBack // the voters may have yet to notice a heal, and a Split level would be a break
	case parted && r.before == CutOff && r.last != Split:
		return retry // a census during which a cut heals finds part of the network, so it takes two
	default:
		return stand
	}
}

// votersLag reports whether a Whole peer's voters are there, and among many joiners may be only a moment behind.
func (r reading) votersLag(c *Census) bool {
	return r.before == Whole && r.lasts > Term/2 && !c.borrows && r.found != Whole &&
		c.carries(func(v *voter) bool { return v.heard })
}

// mayBeUnlucky reports whether a Whole peer's sample has fallen short of a share that its table still has.
func (r reading) mayBeUnlucky(c *Census) bool {
	return r.before == Whole && r.found == Split && !c.borrows && c.share() == largeShare
}

// majorityStays reports whether a Split peer's bare majority is there, and may only have heard of newcomers first.
func (r reading) majorityStays(c *Census) bool {
	return r.before == Split && r.found == CutOff && !c.borrows && 2*c.count((*voter).sides) > c.total()
}

// betterLent reports whether the peer may borrow, and gains by it.
func (r reading) betterLent(c *Census, now Time) bool {
	better := r.lent > r.found || r.lent == Split && r.found == Split && c.yields()
	return better && c.mayBorrow() && r.lentUntil > now.Elapsed
}

// stand grants the level that the peer's own baseline gives.
func (s *State) stand(c *Census, r reading) {
	if r.found == Split {
		s.breaks += btoi(r.before != Split)
		if r.before == Whole {
			s.splitBreak = s.breaks
		}
		s.horizons = []horizon{{s.self.Pos, s.splitReach(c)}}
	} else {
		// Its record may have come back with its side's, after the eviction was forgotten.
		readmitted := c.others(func(v *voter) bool { return v.AdmittedAt > s.wholeAt.Unix })
		s.breaks += btoi(r.before == CutOff && 100*readmitted > manyShare*c.Answers())
		s.clearDoubling(c.began)
	}
	s.grant(r.found, c.began, c.began.Elapsed+Term)
	unlisted := c.others(func(v *voter) bool { return v.heard && v.Seat <= Entering })
	if unlisted > 1 && 100*unlisted > manyShare*c.Answers() {
		s.enrol(c.began.Unix) // it was dropped, and is entering again
	}
}

// noteSurplus compares a returner's list with its lenders'.
func (s *State) noteSurplus(c *Census) {
	if s.surplus = 0; !s.returning {
		return
	}
	longest := 0
	for _, v := range c.voters[:c.asked] {
		if v.enrolled() && v.Level != CutOff {
			longest = max(longest, int(v.Listed))
		}
	}
	_, unstruck := s.listed()
	s.surplus = max(unstruck-longest, 0)
}

// borrow prepares for a level that rests on the voters' own.
func (s *State) borrow(c *Census, before, lent Level) {
	s.found = lent
	s.joinSide(c)
	evicted := 3*c.others(func(v *voter) bool { return v.Seat == Missing || v.Seat == Struck }) > c.Answers()
	if s.moved && s.newcomer {
		evicted = false // they mean its old seat
	}
	if !c.borrows || before == CutOff || lent == Split && before != Split || lent == Whole && evicted {
		s.breaks++
	}
	// Fellow newcomers seat each other without a vote, so only the others can say that we are in the baseline.
	// Ours is just our table, and must be close to theirs before we go by it.
	total, _ := s.size()
	sketch := s.sketch()
	seating := c.others(func(v *voter) bool {
		apart := max(total-int(v.Counted), int(v.Counted)-total)
		if sketch != 0 && v.Sketch != 0 {
			apart = max(apart, bits.OnesCount64(sketch^v.Sketch))
		}
		return v.enrolled() && v.Seat == Seated && (v.Counted == 0 || 8*apart <= total)
	})
	var since int64
	if c.borrows && lent == Whole && c.finding() == Whole && 2*seating > c.others((*voter).enrolled) {
		since = max(c.began.Unix, 1)
	}
	s.newcomer = s.newcomer && lent == Whole && !evicted
	s.returning = s.returning || !c.borrows || evicted
	s.enrol(since)
	s.horizons = nil
	for _, v := range c.voters[:c.asked] {
		if v.enrolled() && v.Level == Split && v.Seat != Out {
			s.horizons = append(s.horizons, horizon{v.Pos, v.Reach})
		}
	}
}

func (s *State) enrol(since int64) {
	if since != s.enrolled {
		s.enrolled, s.newcomer, s.returning = since, false, s.returning && since == 0
		s.disowned, s.heardOf, s.borrowsSince = nil, 0, 0
		s.forgetFences()
		s.saveSoon()
	}
}
