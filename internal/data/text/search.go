package text

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

// Limits of a search, each of which costs it shards to read.
const (
	MaxAlternatives = 16
	// MaxAuthors bounds the different keys of all alternatives together, and MaxAuthorNames their usernames.
	MaxAuthors     = 1000
	MaxAuthorNames = 16
)

// authorBytes is what "from:KEY" takes in a query, with the space before it.
const authorBytes = len(" from:") + 64

// A Search is what a member typed. It finds the posts that match any of its alternatives. Each of
// those is a Query, which is all that replicas and relays ever see.
type Search []Alternative

// An Alternative finds the posts that match its Query and whose author is in each of its lists, if it has any.
type Alternative struct {
	// Query has no From. It has terms unless there are authors.
	*Query
	Authors []Authors
	// Except are those whose posts do not match.
	Except Authors
}

// ParseSearch parses queries joined by OR, AND, NOT and parentheses, with any number of from:KEY,
// from:@name and from:me. Its errors are written for the person who typed it.
func ParseSearch(s string) (Search, error) {
	if len(s) > MaxQueryBytes+MaxAuthors*(authorBytes+len(" OR")) {
		return nil, tooLong(len(s))
	}
	if !utf8.ValidString(s) {
		return nil, errNotUTF8
	}
	pieces := cutPieces(s)
	if err := checkPieces(pieces, len(s)); err != nil {
		return nil, err
	}
	g := &grouper{pieces: pieces}
	choices := g.all(false)
	if g.tooMany { // the limit is on the alternatives that were typed
		g = &grouper{pieces: pieces, asTyped: true}
		choices = g.all(false)
	}
	switch {
	case g.tooMany:
		return nil, fmt.Errorf("the query has too many ways to match: its ORs may come to at most %d", MaxAlternatives)
	case g.blankSide:
		return nil, fmt.Errorf("on one side of an OR, %w", errNothing)
	case choices == nil:
		return nil, errNothing
	}
	var search Search
	var forms []string
	keys, names := map[[32]byte]bool{}, map[string]bool{}
	for _, c := range choices {
		a, err := c.alternative()
		if err != nil && len(choices) > 1 {
			return nil, fmt.Errorf("on one side of an OR, %w", err)
		} else if err != nil {
			return nil, err
		}
		form := a.canonical()
		if slices.Contains(forms, form) {
			continue
		}
		search, forms = append(search, a), append(forms, form)
		for _, authors := range a.Lists() {
			for _, key := range authors.Keys {
				keys[key] = true
			}
			for _, name := range authors.Names {
				names[name] = true
			}
		}
	}
	if len(keys) > MaxAuthors || len(names) > MaxAuthorNames {
		return nil, errTooManyAuthors
	}
	return search, nil
}

// checkPieces bounds the work of grouping. Authors, and the ORs between them, do not count towards the size.
func checkPieces(pieces []piece, size int) error {
	authors := 0
	for i, p := range pieces {
		if err := p.check(); err != nil {
			return err
		}
		if !p.namesAuthor() {
			continue
		}
		authors++
		size -= len(p.typed)
		if i > 0 && !pieces[i-1].bracket {
			size -= len(" ")
		}
		if i > 1 && pieces[i-1].is("OR") && pieces[i-2].namesAuthor() {
			size -= len(" OR")
		}
	}
	switch {
	case authors > MaxAuthors+MaxAuthorNames+2: // and from:me and from:following
		return errTooManyAuthors
	case size > MaxQueryBytes:
		return tooLong(size)
	}
	return nil
}

func (c conjunction) alternative() (a Alternative, err error) {
	if a.Authors, err = parseAuthorLists(c.authors); err != nil {
		return a, err
	}
	excluded, clauses := cutExcludedAuthors(c.clauses)
	if len(excluded) > MaxExcludedAuthors {
		return a, errTooManyExcluded
	}
	if a.Except, err = parseAuthors(excluded); err != nil {
		return a, err
	}
	// The query is checked as it will be sent, which is with one author at a time.
	var anyone *[32]byte
	if a.HasAuthors() {
		anyone = new([32]byte)
	}
	if a.Query, err = parseQuery(strings.Join(labelsFirst(clauses), " "), anyone); err != nil {
		return a, err
	}
	// Invisible characters can hide syntax, which replicas would then read otherwise than this peer.
	sent, err := ParseQuery(a.String())
	if err != nil {
		return a, err
	}
	if sent.String() != a.String() || a.From != anyone || sent.notFrom != nil {
		return a, errors.New("the query cannot be read in one way only: take out any invisible or joining characters")
	}
	a.From = nil
	return a, nil
}

// HasAuthors reports whether only some people's posts match.
func (a Alternative) HasAuthors() bool { return len(a.Authors) > 0 }

// Lists returns all the authors that the alternative names, wanted or not.
func (a Alternative) Lists() []Authors { return append(slices.Clip(a.Authors), a.Except) }

// By returns the query for one author's posts.
func (q *Query) By(author [32]byte) *Query {
	by := *q
	by.From = &author
	return &by
}

// Narrows reports whether the query leaves out posts for their labels or their words.
func (q *Query) Narrows() bool { return len(q.required)+len(q.excluded)+len(q.labels) > 0 }

// String returns a canonical form of the search, to which cursors are tied.
func (s Search) String() string {
	alternatives := make([]string, len(s))
	for i, a := range s {
		alternatives[i] = a.canonical()
	}
	if len(s) == 1 {
		return alternatives[0]
	}
	return "(" + strings.Join(alternatives, ") OR (") + ")"
}

func (a Alternative) canonical() string {
	query, lists := a.Query, make([]string, len(a.Authors))
	for i, authors := range a.Authors {
		if len(a.Authors) == 1 && len(authors.Keys) > 0 {
			query, authors.Keys = query.By(authors.Keys[0]), authors.Keys[1:]
		}
		lists[i] = authors.String()
	}
	except := strings.ReplaceAll(a.Except.String(), "from:", "-from:")
	return strings.TrimSpace(strings.TrimSpace(query.asTyped()+" "+except) + " " + strings.Join(lists, " AND "))
}

var (
	errNothing        = errors.New("the query has nothing to search for: give a word, a #hashtag or from:KEY")
	errNotUTF8        = errors.New("the query is not valid UTF-8")
	errTooManyAuthors = fmt.Errorf(
		"the query has too many authors: from: takes at most %d keys and %d usernames", MaxAuthors, MaxAuthorNames)
)
