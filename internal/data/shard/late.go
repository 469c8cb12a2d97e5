package shard

import (
	"slices"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/text"
)

// LateTermsOf returns those of a post's terms that the release which signed it may not have given it.
func LateTermsOf(r *posting.Record) []Term {
	if r.Kind != posting.Post || r.TextRules != 0 {
		return nil
	}
	return Words(text.LateTerms(r.Text))
}

// IsLateTermOf reports whether a home is that of one of those.
func IsLateTermOf(r *posting.Record, home ring.Position) bool {
	return slices.ContainsFunc(LateTermsOf(r), func(t Term) bool { return t.Shard.Home == home })
}

// IsOfWord reports whether the matcher is a search that reads a word's or a hashtag's shards at this home.
func (m *Matcher) IsOfWord(home ring.Position) bool {
	return m.query != nil && (m.query.From == nil || Author(*m.query.From, Posts).Home != home)
}
