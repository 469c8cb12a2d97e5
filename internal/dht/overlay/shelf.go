package overlay

// A former member that stores nothing for now keeps its table and baseline on a shelf, as if it were switched off. If all
// members stop storing, those are all that the network can come back from. And time on the shelf is no part of its day.

// hasBaseline reports whether a saved state is of any use to a member.
func (s *snapshot) hasBaseline() bool { return s.baseline != nil && len(s.baseline.Seats) > 0 }

// shelve puts the present state aside.
func (o *Overlay) shelve() {
	baseline, _ := o.baseline().Save(o.now()) // it is written with the shelf
	if s := (&snapshot{own: o.ownToSave(), tables: o.tablesToSave(), baseline: &baseline}); s.hasBaseline() {
		o.shelf, o.unsaved.arc = s, true
	}
}

// unshelve takes it up again, as a restart would.
func (o *Overlay) unshelve() {
	if s := o.shelf; s != nil {
		o.shelf = nil
		o.restoreMembership(s)
	}
}

// shelfToSave returns the shelf, with what a client keeps up to date.
func (o *Overlay) shelfToSave() snapshot {
	s := *o.shelf
	s.own.Size, s.tables.Contacts = uint32(min(o.size(), maxSize)), o.contactsToSave()
	return s
}
