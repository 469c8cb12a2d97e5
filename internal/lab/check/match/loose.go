package match

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	// regular words take a plain -s, but for the exceptions: an atlas is no plural.
	regular    = regexp.MustCompile(`^[a-z]{0,10}[aeiou][a-z]{0,10}([b-df-hj-np-tv-xz][akp]|[nr]t)$`)
	exceptions = []string{"atla"}
	// ending may begin with a letter that was doubled or changed.
	ending    = regexp.MustCompile(`^.?(|e|s|ie|i?e[sd]|[ie]*ngs?)$`)
	looseItem = regexp.MustCompile(`\([^()]*\)|\S+`)
)

// SureForm gives a form that a loose search for a word must also find, if it knows one: its plural, or its singular.
func SureForm(word string) string {
	singular := strings.TrimSuffix(word, "s")
	switch {
	case len(singular) < 4 || !regular.MatchString(singular) || slices.Contains(exceptions, singular):
		return ""
	case singular == word:
		return word + "s"
	}
	return singular
}

// Loosened checks the query that a loose search for some words and hashtags ran, and returns it as Parse reads it.
func Loosened(typed, ran string) (string, error) {
	words, items := strings.Fields(typed), looseItem.FindAllString(ran, -1)
	if len(items) != len(words) {
		return "", errors.New("it has not one part for each word")
	}
	for i, word := range words {
		items[i] = strings.Trim(items[i], "()")
		forms := strings.Split(items[i], " OR ")
		for _, form := range []string{word, SureForm(word)} {
			if form != "" && !slices.Contains(forms, form) {
				return "", fmt.Errorf("it lacks %q", form)
			}
		}
		for _, form := range forms {
			if !couldBeForm(form, word) {
				return "", fmt.Errorf("%q is no form of %q", form, word)
			}
		}
	}
	return strings.Join(items, " "), nil
}

// couldBeForm lets forms differ only in their endings. It knows those of English alone.
func couldBeForm(form, word string) bool {
	if strings.HasPrefix(word, "#") || strings.ContainsAny(form, " #") {
		return form == word
	}
	stem := 0
	for stem < min(len(form), len(word)) && form[stem] == word[stem] {
		stem++
	}
	return !isASCII(word) || stem > 0 && ending.MatchString(form[stem:]) && ending.MatchString(word[stem:])
}
