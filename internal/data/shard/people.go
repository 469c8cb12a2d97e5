package shard

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/text"
)

// MaxPrefixChars is the longest prefix of a name with a shard. Longer ones filter that shard.
const MaxPrefixChars = 8

// Username returns the home of the profiles with exactly this folded name.
func Username(name string) Term { return Term{"name:" + name, home(People, "name", []byte(name))} }

// Prefix returns the home of the profiles whose folded usernames start with prefix and go on, and
// of those with a name that has it, in its plain form, from the start of a word on. It may be an unfinished syllable.
func Prefix(prefix string) Term {
	prefix = firstChars(prefix, MaxPrefixChars)
	return Term{"prefix:" + prefix, home(People, "prefix", []byte(prefix))}
}

func firstChars(s string, n int) string {
	for i := range s {
		if n--; n < 0 {
			return s[:i]
		}
	}
	return s
}

func profileTerms(r *posting.Record) []Term {
	terms, listed := []Term{From(r.Author, People), Username(r.Name)}, map[string]bool{}
	tails := []string{firstChars(r.Name, utf8.RuneCountInString(r.Name)-1)}
	if !r.UsernameOnly {
		tails = slices.Concat(tails, text.ReadName(r.Name).Tails, text.ReadName(r.DisplayName).Tails)
	}
	add := func(prefix string) {
		if prefix != "" && !listed[prefix] {
			listed[prefix], terms = true, append(terms, Prefix(prefix))
		}
	}
	for i, tail := range tails {
		for n := 1; n <= MaxPrefixChars; n++ {
			add(firstChars(tail, n))
		}
		if isPlain := i > 0; isPlain {
			for _, shown := range text.Unfinished(tail) {
				add(shown)
			}
		}
	}
	return terms
}

// List is one of those that a search for people reads in turn. A profile is in each that it fits, since a rename
// reaches their shards at different times.
type List struct {
	Term
	*Matcher
}

// PeopleLists returns the lists that hold the matches of a search for people, best first.
func PeopleLists(query string) ([]List, error) {
	lists, err := listsOfSpelling(query)
	if err != nil {
		return nil, err
	}
	for _, spelling := range text.NameSpellings(query) {
		others, _ := listsOfSpelling(spelling) // one that has grown too long has none
		lists = append(lists, others...)
	}
	slices.SortStableFunc(lists, func(a, b List) int { return cmp.Compare(a.Mode, b.Mode) })
	return lists, nil
}

func listsOfSpelling(query string) ([]List, error) {
	q, err := text.ParseNameQuery(query)
	if err != nil {
		return nil, err
	}
	// Readers who type the same in another case share their relays.
	if q.Username != "" && len(q.Words) <= 1 {
		query = q.Username
	}
	var lists []List
	add := func(term Term, mode Mode, filter string) {
		lists = append(lists, List{term, &Matcher{Filter: Filter{Mode: mode, Text: filter}, name: q}})
	}
	if q.Username != "" {
		add(Username(q.Username), Named, q.Username)
	}
	if isPunctuated(q) {
		add(Prefix(q.Username), Extending, query)
	}
	if q.Plain != "" {
		add(Prefix(q.Plain), Resembling, query)
	}
	if len(q.Words) > 1 {
		add(Prefix(rarest(q.Words)), Scattered, query)
	}
	if settled := settledOf(q); settled != "" {
		add(Prefix(settled), Composing, query)
	}
	return lists, nil
}

// rarest guesses that it is the longest word. Of those as long, the last is likely a family name, which fewer share.
func rarest(words []string) string {
	words = slices.Clone(words)
	slices.Reverse(words)
	return slices.MaxFunc(words, func(a, b string) int { return utf8.RuneCountInString(a) - utf8.RuneCountInString(b) })
}

// settledOf returns the part of a query under which to look while its last syllable may be half typed, if any.
func settledOf(q text.NameQuery) string {
	last := len(q.Words) - 1
	if last < 0 {
		return ""
	}
	start, composing := text.Settled(q.Words[last])
	if !composing {
		return ""
	}
	if last > 0 && !strings.HasPrefix(q.Words[last], start) { // a guess at a lone syllable, where other words are sure
		start = ""
	} else if last == 0 && start == "" {
		return q.Words[last]
	}
	return rarest(append(q.Words[:last:last], start))
}

// isPunctuated says that the usernames which start with the query have a shard apart from its plain form's.
// It is the only one for profiles from before plain forms had any.
func isPunctuated(q text.NameQuery) bool { return q.Username != "" && q.Username != q.Plain }

// Rank orders the matches in a list: the nearest names first, and then as a shard does.
type Rank struct {
	// Distance grows with the characters of the name that were not typed, and is never 0 in a match.
	Distance uint8      `cbor:"1,keyasint,omitzero"`
	ID       posting.ID `cbor:"2,keyasint,omitzero"`
}

// IsZero reports whether r is no rank.
func (r Rank) IsZero() bool { return r.Distance == 0 }

// Compare is negative if r comes first.
func (r Rank) Compare(other Rank) int {
	return cmp.Or(cmp.Compare(r.Distance, other.Distance), other.ID.Compare(r.ID))
}

// Ranks reports whether the matches have another order than their shard's.
func (m *Matcher) Ranks() bool {
	return m.Mode == Extending || m.Mode == Resembling || m.Mode == Scattered || m.Mode == Composing
}

// After returns a matcher for the matches that rank after past.
func (m *Matcher) After(past Rank) *Matcher {
	after := *m
	after.Past = past
	return &after
}

// Rest returns a matcher that leaves out the people who fit an earlier list of its spelling.
func (m *Matcher) Rest() *Matcher {
	rest := *m
	rest.OnlyRest = m.Ranks()
	return &rest
}

// ByKey returns a matcher for all the people of a list that does not rank them.
func (m *Matcher) ByKey() *Matcher {
	byKey := *m
	if byKey.OnlyRest = false; m.Ranks() {
		byKey.Mode |= unranked
	}
	return &byKey
}

// Rank returns the place of a profile in a list of people, and whether it has one.
func (m *Matcher) Rank(r *posting.Record) (Rank, bool) {
	if r.Kind != posting.Profile {
		return Rank{}, false
	}
	if m.Mode == Named {
		return Rank{Distance: 1, ID: r.ID}, r.Name == m.Text
	}
	mode, names := m.Mode&^unranked, []text.Name{text.ReadName(r.Name), text.ReadName(r.DisplayName)}
	distance, fits := place(mode, m.name, r, names)
	for earlier := Named; fits && m.OnlyRest && earlier < mode; earlier++ {
		_, fitsEarlier := place(earlier, m.name, r, names)
		fits = !fitsEarlier
	}
	rank := Rank{Distance: uint8(min(distance, math.MaxUint8)), ID: r.ID}
	return rank, fits && m.Past.Compare(rank) < 0
}

// place reports whether a profile with some names fits the list of a mode. Each test implies that
// the profile has that list's shard among its terms, so its next version is sure to be sent there.
func place(mode Mode, q text.NameQuery, r *posting.Record, names []text.Name) (distance int, fits bool) {
	lacks := func(word string) bool { return !names[0].Has(word) && !names[1].Has(word) }
	resembles := func(name text.Name) bool { return name.Has(q.Plain) }
	switch {
	case mode == Named:
		return 1, r.Name == q.Username
	case mode == Extending:
		rest, ok := strings.CutPrefix(r.Name, q.Username)
		return 1 + 2*utf8.RuneCountInString(rest), ok && rest != "" && isPunctuated(q)
	case q.Plain == "":
	case r.UsernameOnly:
		if mode == Resembling && r.Name != q.Plain && strings.HasPrefix(r.Name, q.Plain) {
			return nearest(q, names[:1], resembles)
		}
	case mode == Resembling:
		return nearest(q, names, resembles)
	case mode == Scattered && len(q.Words) > 1 && !slices.ContainsFunc(q.Words, lacks):
		return nearest(q, names, func(name text.Name) bool { return slices.ContainsFunc(q.Words, name.Has) })
	case mode == Composing:
		last := len(q.Words) - 1
		settled := settledOf(q)
		if settled != "" && (last == 0 || !lacks(settled)) && !slices.ContainsFunc(q.Words[:last], lacks) {
			return nearest(q, names, func(name text.Name) bool { return name.Composes(q.Words[last]) })
		}
	}
	return 0, false
}

// nearest returns the least distance of the names that fit. Of two that are as near, the username comes first.
func nearest(q text.NameQuery, names []text.Name, fits func(text.Name) bool) (distance int, ok bool) {
	for i, name := range names {
		left := max(0, utf8.RuneCountInString(name.Plain)-utf8.RuneCountInString(q.Plain))
		if d := 1 + 2*left + i; fits(name) && (!ok || d < distance) {
			distance, ok = d, true
		}
	}
	return distance, ok
}
