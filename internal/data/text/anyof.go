package text

import (
	"fmt"
	"slices"
	"strings"
)

// anyOf begins the clause of a Query that any of some words satisfies, as in include:storm|storms. It stands for
// "(storm OR storms)" beside other clauses, where it saves multiplying the alternatives. Members cannot type it.
const anyOf = "include:"

// isWord reports whether folded text is one token of letters.
func isWord(folded string) bool {
	return letters.MatchString(folded) && len(newPattern(folded).tokens) == 1
}

// asOneClause returns a choice between plain words as one conjunction, and any other as it is.
func (a choice) asOneClause() choice {
	var words []string
	for _, c := range a {
		if len(a) == 1 || len(c.clauses) != 1 || len(c.authors) > 0 {
			return a
		}
		word := string(fold(nil, c.clauses[0]))
		if !isWord(word) || !letters.MatchString(c.clauses[0]) {
			return a
		}
		words = append(words, word)
	}
	return choice{{clauses: []string{anyOf + strings.Join(words, "|")}}}
}

// requireAny makes the words, and their spellings, spellings of the first.
func (q *Query) requireAny(list string) error {
	words := strings.Split(list, "|")
	if len(words) > MaxAlternatives || slices.ContainsFunc(words, func(word string) bool { return !isWord(word) }) {
		return fmt.Errorf("%s takes up to %d words", anyOf, MaxAlternatives)
	}
	if slices.Contains(q.clauses, anyOf+list) {
		return nil
	}
	q.clauses = append(q.clauses, anyOf+list)
	var all []pattern
	for _, word := range words {
		p := newPattern(word)
		all = append(all, p)
		for _, c := range p.findChoices() {
			all = append(all, c.others...)
		}
	}
	q.require(all[0], []respelling{{to: 1, others: all[1:]}})
	for _, word := range words {
		q.named = addTerm(q.named, word)
	}
	return nil
}

// asTyped is String in the syntax of a search.
func (q *Query) asTyped() string {
	typed := *q
	typed.clauses = slices.Clone(q.clauses)
	for i, c := range q.clauses {
		if list, found := strings.CutPrefix(c, anyOf); found && list != "" {
			typed.clauses[i] = "(" + strings.ReplaceAll(list, "|", " OR ") + ")"
		}
	}
	return typed.String()
}
