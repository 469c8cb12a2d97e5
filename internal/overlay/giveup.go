package overlay

import (
	"slices"

	"github.com/murmur-search/murmur/internal/transport"
)

// giveUp starts over with the peers that still answer, after a day without the others.
func (o *Overlay) giveUp(c *census) {
	o.log.Warn("giving up on peers that have been silent for a day", "left", c.answers)
	judged := map[transport.ID]bool{o.id: true}
	for _, m := range c.baseline {
		judged[m.ID] = true
		if !c.hasHeard(m.ID) && m.ID != o.id {
			o.table.remove(m.ID, m.Pos)
		}
	}
	o.tableChanged()
	l := &o.lease
	l.frozen, l.departed, l.split, l.calmAt = nil, nil, false, 0
	l.fresh, l.healedAt = false, o.clock.Elapsed()
	// Members that joined after the freeze were not asked, and may be lost too, or beyond a newer
	// cut. Their day runs from when we last had standing.
	if left := o.currentView().Members; slices.ContainsFunc(left, func(m Member) bool { return !judged[m.ID] }) {
		l.frozen, l.frozenAt = left, max(l.frozenAt, l.checkedAt)
	}
	o.unsaved.arc = true
	o.saveSoon()
	o.wakeRounds.raise()
}

// shed drops the silent from the table of a peer that borrows from survivors whose day ended before
// its own. They have forgotten the silent, so they will never vote against them.
func (o *Overlay) shed(c *census) {
	l := &o.lease
	if !l.waitedLong || c.decided() || c.consensus(false) != Whole {
		l.missing = nil
		return
	}
	silent := c.silent()
	if len(l.missing) == 0 {
		l.missing, l.missingAt = silent, o.clock.Elapsed()
		return
	}
	l.missing = slices.DeleteFunc(l.missing, c.hasHeard)
	if c.began-l.missingAt <= outlive {
		return // the lenders may be cut off with us, on leases from before
	}
	for _, m := range c.baseline {
		if slices.Contains(l.missing, m.ID) && slices.Contains(silent, m.ID) {
			o.table.remove(m.ID, m.Pos)
		}
	}
	l.missing = nil
	o.tableChanged()
}
