package shard

import (
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// A home is named by its position alone, so anybody can call a child's position a home. That is a false home: no term
// leads to it, but it takes tombstones and profiles, which lie among the child's records in the store.

// IsAtOwnTerm reports whether the entry is a record that itself names its shard's home. No false home has one.
func (e *Entry) IsAtOwnTerm() bool {
	return e.IsAtAuthor() || e.Record != nil && hasHome(TermsOf(e.Record), e.Shard.Home)
}

// Has reports whether a record that is stored at the shard's position counts as the shard's. One that was written to
// a false home does if it fits, since it takes the place of the shard's own copy.
func (s Shard) Has(at ring.Position, v Value) bool {
	if in := v.Shard(at); in == s || !in.IsHome() {
		return in == s
	}
	record, err := posting.Parse(v.Record())
	return err == nil && (&Entry{Shard: s, Record: record}).Check() == nil
}
