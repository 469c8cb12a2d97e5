package text

import (
	"regexp"
	"slices"
	"strings"
)

// These are the regular endings of English. They only make guesses.

var (
	inflectable = regexp.MustCompile(`^[a-z]{3,30}$`)
	takesEs     = regexp.MustCompile(`(s|x|z|ch|sh)$`)
	mayTakeEs   = regexp.MustCompile(`[^aeiou]o$`) // potatoes, but photos
	endsInY     = regexp.MustCompile(`[^aeiou]y$`)
	britishL    = regexp.MustCompile(`[aeiou].*[^aeiou]el$`)
	// doubles is a word such as "stop", whose last letter doubles before an ending.
	doubles = regexp.MustCompile(`(^[^aeiou]*[aeiou][^aeiouwxy]|[^m]fer|cur|[bdm]mit|[eo]r?mit|begin|[ef][or]*get|rol)$`)
	// Only a dictionary knows whether "-ing" took the place of an e, but these stems leave little doubt.
	lacksE = regexp.MustCompile(`([cuv]|[^z]z|[bcdfgkpt]l|[dlr]g)$`)
	hasNoE = regexp.MustCompile(
		`([clnrs]k|[lnr]d|[^aeious]t|[lmr]p|[cs]h|[grw]n|[lr]m|[aeo][aeiou][dklmnpr]|[eo][eo]t|[wxyo])$`)

	uninflected = strings.Fields(`about after all and any are been before but did for from had has have her here him
		his how into its just more not now off our out over she some than that the their them then there these they
		this too very was were what when where which who why will with would yes you your`)
)

func englishForms(word string) []string {
	return append(likelyEnglishForms(word), formsWithOdds(word, possible)...)
}

func likelyEnglishForms(word string) []string { return formsWithOdds(word, likely) }

func formsWithOdds(word string, odds int) (forms []string) {
	for _, guess := range inflections(word) {
		if guess.odds == odds && !slices.Contains(uninflected, word) {
			forms = append(forms, guess.words)
		}
	}
	return forms
}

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
		if mayTakeEs.MatchString(stem) {
			add(stem+"es", possible)
		}
		if britishL.MatchString(stem) {
			add(stem+"led", possible)
			add(stem+"ling", possible)
		}
	}
	if strings.HasSuffix(word, "ing") {
		add(word+"s", possible)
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
		case stem[last] == stem[last-1] && doubles.MatchString(stem[:last]):
			return []string{stem[:last], stem}
		case stem[last] == 'l' && britishL.MatchString(stem[:last]):
			return []string{stem[:last]}
		case stem[last] == stem[last-1] || hasNoE.MatchString(stem):
			return []string{stem}
		case lacksE.MatchString(stem):
			return []string{stem + "e"}
		default:
			return []string{stem, stem + "e"}
		}
	}
	if stem, ok := strings.CutSuffix(word, "es"); ok && (takesEs.MatchString(stem) || strings.HasSuffix(stem, "o")) {
		return []string{stem, stem + "e"}
	}
	if stem, ok := strings.CutSuffix(word, "s"); ok && len(stem) > 2 && !strings.ContainsAny(stem[len(stem)-1:], "su") {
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
	case ending == "ing" && strings.HasSuffix(stem, "ee"):
		return stem + ending
	case ending == "ing" && strings.HasSuffix(stem, "ie"):
		return strings.TrimSuffix(stem, "ie") + "ying"
	case ending == "ed" && endsInY.MatchString(stem):
		return strings.TrimSuffix(stem, "y") + "ied"
	}
	return strings.TrimSuffix(stem, "e") + ending
}
