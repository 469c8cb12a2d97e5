package text

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

// Limits of a search, each of which costs it shards to read.
const (
	MaxAlternatives = 16
	// MaxAuthors bounds the keys of all alternatives together, and MaxAuthorNames their usernames.
	MaxAuthors     = 1000
	MaxAuthorNames = 16
)

// authorBytes is what "from:KEY" takes in a query, with the space before it.
const authorBytes = len(" from:") + 64

// A Search is what a member typed. It finds the posts that match any of its alternatives. Each of
// those is a Query, which is all that replicas and relays ever see.
type Search []Alternative

// An Alternative finds the posts that match its Query and, if it names any authors, are by one of them.
type Alternative struct {
	// Query has no From. It has terms unless there are authors.
	*Query
	Keys [][32]byte
	// Names are folded usernames.
	Names []string
	// Me stands for the identity that searches.
	Me bool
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
	pieces, size := cutPieces(s), len(s)
	for _, p := range pieces {
		if err := p.check(); err != nil {
			return nil, err
		}
		if name, _ := p.filter(); name == "from" {
			size -= len(p.typed) + len(" OR ")
		}
	}
	if size > MaxQueryBytes {
		return nil, tooLong(size)
	}
	g := &grouper{pieces: pieces}
	choices := g.all(false)
	if g.tooMany {
		return nil, fmt.Errorf("the query has too many ways to match: its ORs may come to at most %d", MaxAlternatives)
	}
	var search Search
	keys, names := 0, 0
	for _, c := range choices {
		a, err := c.alternative()
		if err != nil && len(choices) > 1 {
			return nil, fmt.Errorf("on one side of an OR, %w", err)
		} else if err != nil {
			return nil, err
		}
		search, keys, names = append(search, a), keys+len(a.Keys), names+len(a.Names)
	}
	if keys > MaxAuthors || names > MaxAuthorNames {
		return nil, fmt.Errorf("the query has too many authors: from: takes at most %d keys and %d usernames, counted in each alternative", MaxAuthors, MaxAuthorNames)
	}
	return search, nil
}

func (c conjunction) alternative() (a Alternative, err error) {
	for _, author := range c.authors {
		if err := a.addAuthor(author); err != nil {
			return a, err
		}
	}
	slices.SortFunc(a.Keys, func(x, y [32]byte) int { return bytes.Compare(x[:], y[:]) })
	slices.Sort(a.Names)
	a.Keys, a.Names = slices.Compact(a.Keys), slices.Compact(a.Names)

	// The query is checked as it will be sent, which is with one author at a time.
	var anyone *[32]byte
	if a.HasAuthors() {
		anyone = new([32]byte)
	}
	if a.Query, err = parseQuery(strings.Join(c.clauses, " "), anyone); err == nil {
		a.From = nil
	}
	return a, err
}

func (a *Alternative) addAuthor(author string) error {
	if key, err := hex.DecodeString(author); err == nil && len(key) == len([32]byte{}) {
		a.Keys = append(a.Keys, [32]byte(key))
	} else if author == "me" {
		a.Me = true
	} else if name, err := FoldUsername(author); err == nil {
		a.Names = append(a.Names, name)
	} else {
		return fmt.Errorf("from: needs me, a @username or a key of 64 hex digits, not %.80q", author)
	}
	return nil
}

// HasAuthors reports whether only some people's posts match.
func (a Alternative) HasAuthors() bool { return a.Me || len(a.Keys)+len(a.Names) > 0 }

// By returns the query for one author's posts.
func (q *Query) By(author [32]byte) *Query {
	by := *q
	by.From = &author
	return &by
}

// Excludes reports whether the query leaves out posts for their words.
func (q *Query) Excludes() bool { return len(q.excluded) > 0 }

// String returns a canonical form of the search, to which cursors are tied.
func (s Search) String() string {
	alternatives := make([]string, len(s))
	for i, a := range s {
		query, keys := a.Query, a.Keys
		if len(keys) > 0 {
			query, keys = query.By(keys[0]), keys[1:]
		}
		parts := []string{query.String()}
		for _, key := range keys {
			parts = append(parts, "from:"+hex.EncodeToString(key[:]))
		}
		for _, name := range a.Names {
			parts = append(parts, "from:@"+name)
		}
		if a.Me {
			parts = append(parts, "from:me")
		}
		alternatives[i] = strings.TrimSpace(strings.Join(parts, " "))
	}
	if len(s) == 1 {
		return alternatives[0]
	}
	return "(" + strings.Join(alternatives, ") OR (") + ")"
}

var errNotUTF8 = errors.New("the query is not valid UTF-8")
