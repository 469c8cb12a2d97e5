package text

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// maxForms bounds the other forms of a word, since a search may read a shard for each.
const maxForms = 9

var (
	letters = regexp.MustCompile(`^[\pL\pM]+$`)
	// punctuated is a word among signs that mean nothing to a search, unlike those of #tag, .net or c++.
	// js/matching.mjs has the same signs.
	punctuated = regexp.MustCompile(`^['‘’¿¡[{「『…]*([\pL\pM]+(?:-\pL[\pL\pM]*)*)[.;:!?'’\]}」』…、。，．！？；：،؛؟।]*$`)
)

// A wantedWord stands from start to end of a query, with its punctuation.
type wantedWord struct {
	word       string
	start, end int
	forms      []string
}

// Loosen returns the search in which each plain word that is asked for has become "(word OR its OR forms)".
// Phrases, hashtags and exclusions stay as they are. Words are read in the languages that the query names or
// its letters suggest, and also in that of a tag such as "pt-BR", which may be empty.
//
// The outcome depends on nothing else, so every page of a search runs the same query, and no peer can steer it.
func Loosen(query, tag string) string {
	if !parses(query) {
		return query // its own error is the clearest
	}
	if grouped := groupLists(query); mayReplace(grouped, query) {
		query = grouped
	}
	pieces := cutPieces(query)
	var named []string
	for _, p := range pieces {
		if name, value := p.filter(); name == "lang" && !p.minus {
			named = append(named, value)
		}
	}
	// The tag may be only a browser's guess, so its forms get the room that is left, and displace none.
	words := withMoreForms(query, wantedWords(query, pieces), named)
	if tag != "" {
		words = withMoreForms(query, words, []string{tag})
	}
	return spellOut(query, words)
}

// withMoreForms gives the words as many further forms as the limits of a query have room for.
func withMoreForms(query string, words []wantedWord, tags []string) []wantedWord {
	more := make([][]string, len(words))
	for i, w := range words {
		more[i] = formsOfJoined(w.word, tags, w.forms)
	}
	for most := maxForms; most > 0; most-- {
		grown := slices.Clone(words)
		for i, w := range words {
			grown[i].forms = slices.Concat(w.forms, more[i][:min(most, len(more[i]), MaxAlternatives-1-len(w.forms))])
		}
		if mayReplace(spellOut(query, grown), query) {
			return grown
		}
	}
	return words
}

func parses(query string) bool {
	_, err := ParseSearch(query)
	return err == nil
}

// mayReplace reports whether a looser query is within the limits, and keeps the other's spellings.
func mayReplace(looser, query string) bool {
	return parses(looser) && (!losesSpellings(looser) || losesSpellings(query))
}

// losesSpellings reports whether ParseSearch must take a query's words as they are typed.
func losesSpellings(query string) bool {
	g := &grouper{pieces: cutPieces(query)}
	g.all(false)
	return g.tooMany
}

// formsOfJoined is formsOf for a word that may have hyphens. Its last part takes the endings.
func formsOfJoined(word string, tags, known []string) (forms []string) {
	last := strings.LastIndex(word, "-") + 1
	if first, _ := utf8.DecodeRuneInString(word); last == 0 || !unicode.IsLetter(first) {
		return formsOf(word, tags, known)
	}
	lead := "" // a short part has no forms by itself, as in check-in
	if utf8.RuneCountInString(word[last:]) < leastInflected {
		lead = strings.ToLower(word[strings.LastIndex(word[:last-1], "-")+1 : last-1])
	}
	for _, form := range formsOf(lead+word[last:], tags, nil) {
		ending, found := strings.CutPrefix(form, lead)
		if form = word[:last] + ending; found && punctuated.MatchString(form) && !slices.Contains(known, form) {
			forms = append(forms, form)
		}
	}
	return forms
}

// groupLists puts "a,b" in parentheses where it is a side of an OR, which would take only one of its two groups.
func groupLists(query string) string {
	pieces, grouped := cutPieces(query), query
	for _, i := range slices.Backward(wantedPieces(pieces)) {
		end := len(query) - pieces[i].after
		start := end - len(pieces[i].typed)
		standsApart := (start == 0 || strings.ContainsAny(query[start-1:start], " (")) &&
			(end == len(query) || strings.ContainsAny(query[end:end+1], " )"))
		if standsApart && isBesideOR(pieces, i) && len(wordsOf(pieces[i].typed, start)) > 1 {
			grouped = grouped[:start] + "(" + grouped[start:end] + ")" + grouped[end:]
		}
	}
	return grouped
}

func isBesideOR(pieces []piece, i int) bool {
	return i > 0 && pieces[i-1].is("OR") || i+1 < len(pieces) && pieces[i+1].is("OR")
}

func spellOut(query string, words []wantedWord) string {
	for _, w := range slices.Backward(words) {
		if len(w.forms) > 0 {
			query = fmt.Sprintf("%s(%s OR %s)%s", query[:w.start], w.word, strings.Join(w.forms, " OR "), query[w.end:])
		}
	}
	return query
}

// wantedWords returns the plain words that are under no negation.
func wantedWords(query string, pieces []piece) (words []wantedWord) {
	for _, i := range wantedPieces(pieces) {
		listed := wordsOf(pieces[i].typed, len(query)-pieces[i].after-len(pieces[i].typed))
		if len(listed) == 1 || !isBesideOR(pieces, i) {
			words = append(words, listed...)
		}
	}
	return words
}

// wordsOf returns the words between the commas of a piece that begins at start, if it has nothing else.
func wordsOf(typed string, start int) (words []wantedWord) {
	for part := range strings.SplitSeq(strings.TrimRight(typed, ","), ",") {
		found := punctuated.FindStringSubmatch(part)
		if found == nil || isOperator(found[1]) {
			return nil
		}
		words = append(words, wantedWord{word: found[1], start: start, end: start + len(part)})
		start += len(part) + len(",")
	}
	return words
}

func isOperator(word string) bool { return word == "AND" || word == "OR" || word == "NOT" }

// wantedPieces returns the places of the words, phrases and filters that are under no negation.
func wantedPieces(pieces []piece) (places []int) {
	var outer []bool
	inNegation, afterNot := false, false
	for i, p := range pieces {
		negated := inNegation || afterNot || p.minus
		switch afterNot = p.is("NOT"); {
		case p.closes():
			inNegation, outer = outer[len(outer)-1], outer[:len(outer)-1]
		case p.bracket:
			inNegation, outer = negated, append(outer, inNegation)
		case !negated && !isOperator(p.typed):
			places = append(places, i)
		}
	}
	return places
}
