package shard

import (
	"slices"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// Drops reports whether a record is an edit that lacks the term at a home.
func Drops(r *posting.Record, home ring.Position) bool {
	return r.IsEdit() && !hasHome(TermsOf(r), home)
}

// Dropped returns the homes of the terms that a version of a post has, and that its edit lacks.
func Dropped(edit, former *posting.Record) (homes []ring.Position) {
	kept := TermsOf(edit)
	for _, term := range TermsOf(former) {
		if !hasHome(kept, term.Shard.Home) {
			homes = append(homes, term.Shard.Home)
		}
	}
	return homes
}

// EntryFor returns what a shard keeps of a record that is written to it.
func EntryFor(s Shard, r *posting.Record) Entry {
	if Drops(r, s.Home) {
		r = r.Retraction()
	}
	return Entry{Shard: s, Record: r}
}

func hasHome(terms []Term, home ring.Position) bool {
	return slices.ContainsFunc(terms, func(t Term) bool { return t.Shard.Home == home })
}
