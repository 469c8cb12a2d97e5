package text

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
)

// MaxExcludedAuthors bounds the -from: of a search. Longer lists are what mutes are for.
const MaxExcludedAuthors = 100

var errTooManyExcluded = fmt.Errorf("the query has too many authors: -from: takes at most %d", MaxExcludedAuthors)

// cutExcludedAuthors parts the values of -from: from the other clauses.
func cutExcludedAuthors(clauses []string) (authors, rest []string) {
	for _, c := range clauses {
		typed, negated := strings.CutPrefix(c, "-")
		if name, author := (piece{typed: typed}).filter(); negated && name == "from" {
			authors = append(authors, author)
		} else {
			rest = append(rest, c)
		}
	}
	return authors, rest
}

// Without returns the query less the posts of as many of some authors as it has room for. The reader hides the rest.
func Without[Key ~[32]byte](q *Query, authors []Key) *Query {
	room := max(MaxQueryBytes-len(q.String()), 0) / (authorBytes + len("-"))
	less := *q
	for _, author := range authors[:min(len(authors), room)] {
		less.notFrom = append(less.notFrom, author)
	}
	return &less
}

// Allows reports whether an author's posts can match.
func (q *Query) Allows(author [32]byte) bool {
	return (q.From == nil || *q.From == author) && !slices.Contains(q.notFrom, author)
}

func parseAuthorKey(value string) ([32]byte, error) {
	key, err := hex.DecodeString(value)
	if err != nil || len(key) != len([32]byte{}) {
		return [32]byte{}, fmt.Errorf("from: needs an author's key of 64 hex digits, not %q", value)
	}
	return [32]byte(key), nil
}
