package standing

import "slices"

// A Whole peer puts off a change of its baseline that would cost it that level on the very same votes. Only a Whole
// peer can drop the silent, or lend a returner the level on which it enrols, so nothing would mend it afterwards. To
// wait is always safe.

// bears makes a change to one voter, unless the census would then no longer be Whole. change says whether it may
// matter.
func (c *Census) bears(m Member, change func(*voter) (matters bool)) bool {
	i := slices.IndexFunc(c.voters[:c.asked], func(v voter) bool { return v.Member == m })
	if i < 0 || c.borrows {
		return true
	}
	changed := c.voters[i]
	matters := change(&changed)
	if changed == c.voters[i] {
		return true
	}
	after := *c
	after.voters, after.counted = slices.Clone(c.voters), c.counted+btoi(changed.counts)-btoi(c.voters[i].counts)
	if after.voters[i] = changed; matters && !after.findsWhole() && c.findsWhole() {
		return false
	}
	*c = after
	return true
}

// seat matters if the vote is in doubt, since the others' must then stay half of all.
func (v *voter) seat() (matters bool) {
	matters, v.counts = v.Returning && !v.counts, true
	return matters
}

// strike matters if the member still votes. The table may still hold others that have fallen silent.
func (v *voter) strike() (matters bool) {
	if matters = v.votesOn(); matters {
		v.struck = true
	}
	return matters
}

// votesOn reports whether it is evicted, and its vote counts in full all the same.
func (v *voter) votesOn() bool { return v.evicted && v.heard && v.firm() && v.seats() }
