package shard

import (
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/text"
)

// LateTermsOf returns those of a post's terms that an earlier release did not give it.
func LateTermsOf(r *posting.Record) []Term {
	if r.Kind != posting.Post {
		return nil
	}
	return Words(text.LateTerms(r.Text))
}
