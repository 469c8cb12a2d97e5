package text

import (
	"regexp"
	"strings"
)

// These are the regular endings of English. They only make guesses, each of which is searched for before it is shown.

var (
	inflectable = regexp.MustCompile(`^[a-z]{3,30}$`)
	takesEs     = regexp.MustCompile(`(s|x|z|ch|sh)$`)
	endsInY     = regexp.MustCompile(`[^aeiou]y$`)
	// doubles is a word such as "stop", whose last letter doubles before an ending.
	doubles = regexp.MustCompile(`^[^aeiou]*[aeiou][^aeiouwxy]$`)
)

// inflections returns the other forms of a folded word.
func inflections(word string) (forms []rewording) {
	if !inflectable.MatchString(word) {
		return nil
	}
	add := func(form string, odds int) {
		if form != word && len(form) > 2 {
			forms = append(forms, rewording{form, odds})
		}
	}
	stems := stemsOf(word)
	if len(stems) == 0 {
		add(plural(word), likely)
		stems = []string{word}
	}
	for _, stem := range stems {
		add(stem, likely)
		add(withEnding(stem, "ing"), possible)
		add(withEnding(stem, "ed"), possible)
		add(plural(stem), possible)
	}
	return forms
}

// stemsOf returns what a word may be a form of.
func stemsOf(word string) []string {
	for _, ending := range []string{"ies", "ied"} {
		if stem, ok := strings.CutSuffix(word, ending); ok {
			return []string{stem + "y", stem + "ie"}
		}
	}
	for _, ending := range []string{"ing", "ed"} {
		stem, ok := strings.CutSuffix(word, ending)
		switch last := len(stem) - 1; {
		case !ok || !strings.ContainsAny(stem, "aeiouy") || len(stem) < 2:
		case stem[last] == stem[last-1]:
			return []string{stem[:last], stem}
		default:
			return []string{stem, stem + "e"}
		}
	}
	if stem, ok := strings.CutSuffix(word, "es"); ok && (takesEs.MatchString(stem) || strings.HasSuffix(stem, "o")) {
		return []string{stem, stem + "e"}
	}
	if stem, ok := strings.CutSuffix(word, "s"); ok && !strings.HasSuffix(stem, "s") && !strings.HasSuffix(stem, "u") {
		return []string{stem}
	}
	return nil
}

func plural(stem string) string {
	switch {
	case takesEs.MatchString(stem):
		return stem + "es"
	case endsInY.MatchString(stem):
		return strings.TrimSuffix(stem, "y") + "ies"
	}
	return stem + "s"
}

func withEnding(stem, ending string) string {
	switch {
	case doubles.MatchString(stem):
		return stem + stem[len(stem)-1:] + ending
	case ending == "ed" && endsInY.MatchString(stem):
		return strings.TrimSuffix(stem, "y") + "ied"
	}
	return strings.TrimSuffix(stem, "e") + ending
}
