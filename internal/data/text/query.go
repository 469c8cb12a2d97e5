package text

import (
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"
)

// Limits of a query, which travels in one datagram and is run against every post of a scan.
const (
	// MaxQueryBytes bounds a query both as typed and as String writes it.
	MaxQueryBytes = 512
	// MaxQueryTerms bounds the terms of a query as it is spelled.
	MaxQueryTerms = 32
)

// A Query is one alternative of a Search, as replicas see it. It is safe for concurrent use.
type Query struct {
	// From, if set, is the key of the only author whose posts match.
	From *[32]byte
	// Since (included) and Until (excluded) bound a post's time. Zero means no bound.
	Since, Until time.Time

	notFrom  [][32]byte
	labels   []string // with their minus signs
	traits   []string
	clauses  []string // words, phrases and exclusions as String writes them
	required []pattern
	excluded []pattern
	terms    []string
	choices  [][][]string
	named    []string // the terms of the choices that were typed
	typed    []string // the terms as they were spelled
}

// ParseQuery parses labels, and after them words, prefix*, #hashtags, "phrases", -exclusions, from:KEY,
// since:DATE and until:DATE. Its errors are written for the person who typed the query.
func ParseQuery(s string) (*Query, error) { return parseQuery(s, nil) }

func parseQuery(s string, from *[32]byte) (*Query, error) {
	if len(s) > MaxQueryBytes {
		return nil, tooLong(len(s))
	}
	if !utf8.ValidString(s) {
		return nil, errNotUTF8
	}
	q := &Query{From: from}
	s, err := q.cutLabels(s)
	if err != nil {
		return nil, err
	}
	// Folding comes first so that curly quotes and full-width signs work as syntax.
	for rest := string(fold(nil, hyphenateLigatures(markTies(s)))); rest != ""; {
		var c clause
		c, rest = cutClause(rest)
		if err := q.add(c); err != nil {
			return nil, err
		}
	}
	switch size := len(q.For([32]byte{}).String()); {
	case len(q.typed) > MaxQueryTerms:
		return nil, fmt.Errorf("the query has too many words: %d terms, and at most %d are allowed", len(q.typed), MaxQueryTerms)
	case size > MaxQueryBytes:
		return nil, tooLong(size)
	case len(q.typed) > 0 || q.From != nil:
		return q, nil
	case len(q.required) > 0:
		return nil, errors.New("a prefix such as flo* only narrows a search: add a whole word, a #hashtag or from:KEY")
	case len(q.traits) > 0:
		return nil, fmt.Errorf("%s only narrows a search: add a word, a #hashtag, from:KEY or reply:ID", q.traits[0])
	case q.Narrows():
		return nil, errors.New("the query only excludes words: add a word to search for")
	}
	return nil, errNothing
}

// hyphenateLigatures spells out the two characters that fold to several words. Spaces would make
// each word a clause of its own, and hyphens keep them side by side.
func hyphenateLigatures(query string) string {
	for _, ligature := range []string{"\ufdfa", "\ufdfb"} {
		if strings.Contains(query, ligature) {
			query = strings.ReplaceAll(query, ligature, strings.ReplaceAll(string(fold(nil, ligature)), " ", "-"))
		}
	}
	return query
}

func tooLong(size int) error {
	return fmt.Errorf("the query is too long: %d bytes, and at most %d are allowed", size, MaxQueryBytes)
}

// Terms returns index terms that every matching post has, at least one for each required
// word that is not among the Choices.
func (q *Query) Terms() []string { return slices.Clone(q.terms) }

// Choices returns, for each required word that has several spellings, the terms of each, the typed one
// first. A matching post has all the terms of one spelling of every such word. Callers must not change it.
func (q *Query) Choices() [][][]string { return q.choices }

// NamedChoices returns the terms of those spellings of the Choices that the query names. Callers must not change it.
func (q *Query) NamedChoices() []string { return q.named }

// String returns the query in a canonical form, which parses back to the same query.
func (q *Query) String() string {
	parts := slices.Concat(q.labels, q.clauses)
	if q.From != nil {
		parts = append(parts, "from:"+hex.EncodeToString(q.From[:]))
	}
	for _, author := range q.notFrom {
		parts = append(parts, "-from:"+hex.EncodeToString(author[:]))
	}
	if !q.Since.IsZero() {
		parts = append(parts, "since:"+q.Since.UTC().Format(time.RFC3339Nano))
	}
	if !q.Until.IsZero() {
		parts = append(parts, "until:"+q.Until.UTC().Format(time.RFC3339Nano))
	}
	return strings.Join(parts, " ")
}

// A clause is one space-separated or quoted part of a query.
type clause struct {
	body            string
	quoted, negated bool
}

// cutClause takes the first clause off a folded query. A phrase that is not closed
// runs to the end, because a page that searches as one types sends it that way.
func cutClause(s string) (c clause, rest string) {
	s, c.negated = strings.CutPrefix(strings.TrimLeft(s, " "), "-")
	if s, c.quoted = strings.CutPrefix(s, `"`); c.quoted {
		c.body, rest = cutPhrase(s)
		c.body = strings.Join(strings.Fields(c.body), " ")
	} else {
		c.body, rest, _ = strings.Cut(s, " ")
	}
	return c, rest
}

// cutPhrase cuts a folded query at the quote that closes its phrase.
func cutPhrase(s string) (phrase, rest string) {
	for i, r := range s {
		if r == '"' && !isGershayim(s[:i], s[i+1:]) {
			return s[:i], s[i+1:]
		}
	}
	return s, ""
}

func (c clause) String() string {
	s := c.body
	if c.quoted {
		s = `"` + s + `"`
	}
	if c.negated {
		s = "-" + s
	}
	return s
}

// wildcard is a word that ends in a star, unlike an emphasised *word*.
var wildcard = regexp.MustCompile(`^[^"*]*[\pL\pM\pN]\*$`)

func (q *Query) add(c clause) error {
	name, value, found := strings.Cut(c.body, ":")
	if found && !c.quoted && slices.Contains([]string{"from", "since", "after", "until", "before"}, name) {
		if c.negated && name == "from" {
			author, err := parseAuthorKey(value)
			q.notFrom = append(q.notFrom, author)
			return err
		} else if c.negated {
			return fmt.Errorf("%s: cannot be excluded with a minus sign or NOT", name)
		}
		return q.addFilter(name, value)
	}
	if list, found := strings.CutPrefix(c.body, anyOf); found && list != "" && !c.quoted && !c.negated {
		return q.requireAny(list)
	}
	c.body = untie(c)
	if _, misread := asLabel(c.body); misread {
		c.quoted = true // or it could come first in the canonical form
	}
	p := newPattern(c.body)
	if len(p.tokens) == 0 || slices.Contains(q.clauses, c.String()) {
		return nil
	}
	q.clauses = append(q.clauses, c.String())
	p.markEdges()
	if p.isPrefix = !c.quoted && wildcard.MatchString(c.body); p.isPrefix {
		p.tokens[len(p.tokens)-1].edges &^= trailing
	}
	if c.negated {
		q.excluded = append(q.excluded, p)
		return nil
	}
	parts := []pattern{p}
	if !c.quoted {
		parts = p.split()
	}
	for _, part := range parts {
		if part = part.bareLink(); part.isPrefix {
			q.required = append(q.required, part) // it has no shard
		} else {
			q.require(part, part.findChoices())
		}
	}
	return nil
}

func (q *Query) require(p pattern, choices []respelling) {
	q.typed = p.addTerms(q.typed)
	p.choices = choices
	q.required = append(q.required, p)
	q.terms = p.addTerms(q.terms)
	for _, c := range p.choices {
		spellings := p.termsOf(c)
		q.choices, q.named = append(q.choices, spellings), append(q.named, spellings[0]...)
	}
}

// addFilter applies from: or a date. Of two bounds, the narrower holds.
func (q *Query) addFilter(name, value string) error {
	if name == "from" {
		return q.setAuthor(value)
	}
	t, ok := parseDate(value)
	switch {
	case !ok:
		return fmt.Errorf("%s: needs a date such as 2025-03-14 or 2025-03-14T09:30:00Z, not %q", name, value)
	case (name == "since" || name == "after") && t.After(q.Since):
		q.Since = t
	case (name == "until" || name == "before") && (q.Until.IsZero() || t.Before(q.Until)):
		q.Until = t
	}
	return nil
}

func (q *Query) setAuthor(value string) error {
	author, err := parseAuthorKey(value)
	if err != nil {
		return err
	}
	if q.From != nil && *q.From != author {
		return errors.New("from: can name only one author")
	}
	q.From = &author
	return nil
}

func parseDate(value string) (time.Time, bool) {
	t, err := time.Parse(time.DateOnly, value)
	if err != nil {
		t, err = time.Parse(time.RFC3339, strings.ToUpper(value))
	}
	t = t.UTC()
	// The zero time would mean "no bound", and RFC 3339 cannot write a fifth digit.
	return t, err == nil && t.After(time.Time{}) && t.Year() <= 9999
}
