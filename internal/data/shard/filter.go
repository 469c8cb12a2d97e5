package shard

import (
	"errors"
	"slices"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/text"
)

// Mode says how a filter's text is read.
type Mode uint8

// The modes of a filter.
const (
	// Everything matches every post and profile.
	Everything Mode = iota
	// Query matches the posts that a query finds, whatever their dates.
	Query
	// Named matches the profiles with this folded username.
	Named
	// Extending matches the profiles whose usernames start with a search for people that has punctuation, and go on.
	Extending
	// Resembling matches those that have its plain form in a name, from the start of a word on.
	Resembling
	// Scattered matches those that have each of its words so.
	Scattered
	// Feed matches every post but set records.
	Feed
	// Composing is Scattered for any number of words, of which the last may end in a half-typed Korean syllable.
	Composing

	// unranked, added to a mode that ranks people, leaves the matches in their shard's order.
	unranked Mode = 8
)

// Filter is the test that a reader sends to replicas, and then repeats itself.
type Filter struct {
	Mode Mode   `cbor:"1,keyasint,omitzero"`
	Text string `cbor:"2,keyasint,omitzero"`
	// Among, if set, narrows a Query to some authors.
	Among Among `cbor:"3,keyasint,omitzero"`
	// Past, if set, leaves out the people up to this rank.
	Past Rank `cbor:"4,keyasint,omitzero"`
	// OnlyRest leaves out the people whom the same text matches in an earlier mode.
	OnlyRest bool `cbor:"5,keyasint,omitzero"`
}

// IsPlain reports whether the filter is the query for a shard's own word or hashtag, and nothing else.
func (f Filter) IsPlain(s Shard) bool {
	return f == Filter{Mode: Query, Text: f.Text} && Word(f.Text).Shard.Home == s.Home
}

// Matcher is a compiled Filter.
type Matcher struct {
	Filter
	query *text.Query
	among authorSet
	name  text.NameQuery
	// terms are the homes that hold every match of a query.
	terms  []Term
	digest digest
}

// Compile prepares a filter for use.
func (f Filter) Compile() (*Matcher, error) {
	switch f.Mode {
	case Everything, Named, Feed:
		return &Matcher{Filter: f}, nil
	case Extending, Resembling, Scattered, Composing,
		Extending | unranked, Resembling | unranked, Scattered | unranked, Composing | unranked:
		name, err := text.ParseNameQuery(f.Text)
		return &Matcher{Filter: f, name: name}, err
	case Query:
		query, err := text.ParseQuery(f.Text)
		if err != nil {
			return nil, err
		}
		m := MatchQuery(query)
		m.Among = f.Among
		m.among, err = decodeAmong(f.Among)
		return m, err
	}
	return nil, errors.New("unknown kind of filter")
}

// MatchQuery returns the matcher of a parsed query.
func MatchQuery(query *text.Query) *Matcher {
	m := &Matcher{Filter: Filter{Mode: Query, Text: query.String()}, query: query}
	m.terms = Words(query.Terms())
	if query.From != nil {
		m.terms = append(m.terms, From(*query.From, Posts))
	}
	m.digest = digestOf(m.terms, Words(query.Traits()))
	return m
}

// MatchAmong returns the matcher of a query's posts by some authors, and by the few others who pass for them.
func MatchAmong(query *text.Query, authors []posting.Key) *Matcher {
	m := MatchQuery(query)
	m.Among = AmongAuthors(authors)
	m.among, _ = decodeAmong(m.Among) // it has just been encoded
	return m
}

// Spelled returns a matcher with the same filter, for a search among the posts that also have these terms.
func (m *Matcher) Spelled(words []string) *Matcher {
	spelled := *m
	spelled.terms = append(slices.DeleteFunc(Words(words), func(t Term) bool { return slices.Contains(m.terms, t) }), m.terms...)
	return &spelled
}

// Words returns the homes of some words or hashtags.
func Words(words []string) []Term {
	terms := make([]Term, len(words))
	for i, word := range words {
		terms[i] = Word(word)
	}
	return terms
}

// Terms returns the homes of a query's terms. Any one of them holds every match.
func (m *Matcher) Terms() []Term { return m.terms }

// Match reports whether a record is a result.
func (m *Matcher) Match(r *posting.Record) bool {
	matches, _ := m.Weigh(r)
	return matches
}

// Need is a required word's spellings. A match has all the terms of one.
type Need [][]Term

// Needs returns what sets a query's matches apart among the posts of a home.
func (m *Matcher) Needs(home ring.Position) (needs []Need) {
	if m.query == nil {
		return nil
	}
	for i, term := range m.terms {
		if term.Shard.Home != home {
			needs = append(needs, Need{m.terms[i : i+1]})
		}
	}
	for _, trait := range m.query.Traits() {
		needs = append(needs, Need{{Word(trait)}})
	}
	for _, choice := range m.query.Choices() {
		var need Need
		for _, spelling := range choice {
			need = append(need, Words(spelling))
		}
		needs = append(needs, need)
	}
	return needs
}
