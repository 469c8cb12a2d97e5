package match

import (
	"slices"
	"strings"
	"unicode"
)

// Username folds a username, or a search for one, for comparing.
func Username(s string) string {
	return narrowFold(strings.TrimPrefix(strings.Join(strings.Fields(s), ""), "@"))
}

func nameWords(s string) []string {
	return strings.FieldsFunc(narrowFold(s), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}

// PlainName is a name, or a part of one, without its case, spaces and punctuation.
func PlainName(s string) string { return strings.Join(nameWords(s), "") }

// Tails returns some names in plain form, from each of their words on. It knows only scripts with spaces.
func Tails(names ...string) (tails []string) {
	for _, name := range names {
		for words := nameWords(name); len(words) > 0; words = words[1:] {
			tails = append(tails, strings.Join(words, ""))
		}
	}
	return tails
}

// Person reports whether a search for people finds a profile with these names.
func Person(query, username, displayName string) bool {
	tails := Tails(username, displayName)
	lacks := func(typed string) bool {
		plain := PlainName(typed)
		return !slices.ContainsFunc(tails, func(tail string) bool { return strings.HasPrefix(tail, plain) })
	}
	return strings.HasPrefix(Username(username), Username(query)) ||
		PlainName(query) != "" && (!lacks(query) || !slices.ContainsFunc(strings.Fields(query), lacks))
}
