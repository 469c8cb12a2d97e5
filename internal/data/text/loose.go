package text

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// maxForms bounds the other forms of a word, since a search may read a shard for each.
const maxForms = 9

var letters = regexp.MustCompile(`^[\pL\pM]+$`)

// Loosen returns the search in which each plain word that is asked for has become "(word OR its OR forms)".
// Phrases, hashtags and exclusions stay as they are. Words are read in the language of a tag such as "pt-BR",
// which may be empty, and in those that languagesOf adds.
//
// The outcome depends on nothing else, so every page of a search runs the same query, and no peer can steer it.
func Loosen(query, tag string) string {
	if _, err := ParseSearch(query); err != nil {
		return query // its own error is the clearest
	}
	pieces, tags := cutPieces(query), []string{tag}
	for _, p := range pieces {
		if name, value := p.filter(); name == "lang" && !p.minus {
			tags = slices.Insert(tags, 0, value)
		}
	}
	words := wantedWords(pieces)
	forms := make([][]string, len(words))
	for i, word := range words {
		forms[i] = formsOf(word.typed, tags)
	}
	// A long query keeps as many forms as its limits have room for.
	for most := maxForms; most > 0; most-- {
		loose := query
		for i, word := range slices.Backward(words) {
			if end := len(query) - word.after; len(forms[i]) > 0 {
				others := strings.Join(forms[i][:min(most, len(forms[i]))], " OR ")
				loose = fmt.Sprintf("%s(%s OR %s)%s", loose[:end-len(word.typed)], word.typed, others, loose[end:])
			}
		}
		if _, err := ParseSearch(loose); err == nil {
			return loose
		}
	}
	return query
}

// wantedWords returns the pieces that are nothing but letters, and under no negation.
func wantedWords(pieces []piece) (words []piece) {
	var outer []bool
	inNegation, afterNot := false, false
	for _, p := range pieces {
		negated := inNegation || afterNot || p.minus
		switch afterNot = p.is("NOT"); {
		case p.closes():
			inNegation, outer = outer[len(outer)-1], outer[:len(outer)-1]
		case p.bracket:
			inNegation, outer = negated, append(outer, inNegation)
		case !negated && !afterNot && !p.is("AND") && !p.is("OR") && letters.MatchString(p.typed):
			words = append(words, p)
		}
	}
	return words
}
