package standing

import (
	"math"
	"slices"
)

// A cut need not be clean. Borrowers may reach a few lenders, whose levels rest on members that the borrowers do not
// reach. Those would oust them, and both would go on. model/loans.pml checks the two rules against that.

// lends reports whether it has a level by a baseline of its own.
func (v *voter) lends() bool { return v.enrolled() && v.Level != CutOff }

// reachesTooFew reports whether the members of the lenders' baseline that are out of reach are as many as answer,
// and can have a level with them. Where tables hold part of the ring, ranges go by fences.
func (c *Census) reachesTooFew() bool {
	beyond, reached, counted := c.reach()
	return beyond >= reached && 2*(beyond+reached) > min(counted, c.Size()+1)
}

// missesMost reports whether those out of reach are most of that baseline.
func (c *Census) missesMost() bool {
	beyond, _, counted := c.reach()
	return 2*beyond > counted
}

// reach counts the members of the lenders' baseline that are out of reach, those that answer from it, and all.
func (c *Census) reach() (beyond, reached, counted int) {
	members := math.MaxInt32 // the least table, so that no liar among the lenders denies the loan
	for i := range c.voters[:c.asked] {
		if v := &c.voters[i]; v.lends() {
			counted, members = max(counted, int(v.Counted)), min(members, int(v.Members))
		}
	}
	beyond = c.others(func(v *voter) bool { return !v.heard && c.lendersMayHave(v) })
	if c.tableHasSettled { // and still lacks those whom it has never reached
		beyond = max(beyond, c.others(func(v *voter) bool { return !v.heard && !v.evicted })+members-c.members)
	}
	reached = c.others((*voter).enrolled)
	return min(beyond, counted-reached), reached, counted
}

// lendersMayHave reports whether a member is in this peer's table, or most lenders deny that it has left theirs.
func (c *Census) lendersMayHave(m *voter) bool {
	if !m.evicted {
		return true
	}
	i := slices.IndexFunc(c.proposals, func(p proposal) bool { return p.subject == m.Member && p.kind() == oust })
	denies := func(v *voter) bool { return v.lends() && v.Dissent>>i&1 == 1 }
	return i >= 0 && 2*c.others(denies) > c.others((*voter).lends)
}

// lendersAgreeTo reports whether a borrower has its lenders' word for a motion. Its fellows may outnumber them.
func (c *Census) lendersAgreeTo(motion int) bool {
	agrees := func(v *voter) bool { return v.lends() && v.Dissent>>motion&1 == 0 }
	return !c.borrows || c.sparse || reaches(ampleShare, c.others(agrees), c.others((*voter).lends))
}
