package history

import "slices"

// Same reports whether two machines took part in one run.
func (r *Run) Same(o *Run) bool {
	return r.Scenario == o.Scenario && r.Seed == o.Seed && r.Epoch.Equal(o.Epoch) && r.Paced == o.Paced
}

// Writes returns what the other machines need to know of this one to check their answers: who its peers
// were, what struck them, and what was written through them. Receipts lose their shards, which are checked here.
func (r *Record) Writes() Record {
	w := Record{
		Lost: r.Lost, Members: r.Members, Faults: r.Faults,
		Publishes: slices.Clone(r.Publishes), Polls: slices.Clone(r.Polls), Deletes: r.Deletes, Updates: r.Updates,
		Edits: r.Edits, Follows: r.Follows,
	}
	for i := range w.Publishes {
		w.Publishes[i].Receipt.Shards = nil
	}
	for i := range w.Polls {
		w.Polls[i].Receipt.Shards = nil
	}
	return w
}

// WithOthers returns one record of this machine's entries and the others' writes.
func (r *Record) WithOthers() *Record {
	if len(r.Others) == 0 {
		return r
	}
	all := &Record{Run: r.Run}
	all.Merge(r)
	for i := range r.Others {
		all.Merge(&r.Others[i])
	}
	return all
}

// WithoutRequests returns what a report needs of a record once its requests have been checked.
func (r *Record) WithoutRequests() Record {
	rest := *r
	rest.Others, rest.Past.Texts = nil, nil
	rest.Publishes, rest.Polls, rest.Deletes, rest.Updates, rest.Searches, rest.Lookups = nil, nil, nil, nil, nil, nil
	rest.Edits, rest.Follows, rest.Listings = nil, nil, nil
	return rest
}
