package text

import (
	"slices"
	"unicode/utf8"
)

// MaxTermBytes is the length at which a term is cut. Longer words that begin
// alike share a shard, and Match tells them apart.
const MaxTermBytes = 120

// Room for an ordinary post, so that folding and scanning it allocate nothing.
const (
	usualBytes  = 512
	usualTokens = 64
)

// Up to fewTerms, searching a list for each term is faster than a map.
const fewTerms = 64

// Terms returns the distinct terms that a post is indexed under, in the order in
// which they first appear, and then those of its further readings.
// "#storm" gives "#storm" and "storm". A post of nothing
// but punctuation has none.
func Terms(s string) []string {
	folded := fold(make([]byte, 0, usualBytes), s)
	terms := appendTerms(nil, folded, true)
	if second := reread(s, folded); second != nil {
		terms = appendTerms(terms, second, false)
	}
	if short := dropVersions(folded); short != nil {
		terms = appendTerms(terms, short, true)
	}
	return distinct(terms)
}

// LateTerms returns those of Terms that only further readings give. An earlier release may have left them out.
func LateTerms(s string) []string {
	return Terms(s)[len(distinct(appendTerms(nil, fold(nil, s), true))):]
}

func appendTerms(terms []string, folded []byte, withHashtags bool) []string {
	tokens := scan(make([]token, 0, usualTokens), folded)
	shared := string(folded) // one allocation for all the terms
	terms = slices.Grow(terms, len(tokens)+2)
	for i, t := range tokens {
		if withHashtags && t.isHashtag(folded) {
			terms = append(terms, cutTerm(shared[t.tagStart:t.tagEnd]))
		}
		terms = append(terms, cutTerm(shared[t.start:t.end]))
		if i > 0 && isKatakanaPair(folded, tokens[i-1], t) {
			terms = append(terms, cutTerm(shared[tokens[i-1].start:t.end]))
		}
	}
	return terms
}

// distinct keeps the first of each term, in place.
func distinct(terms []string) []string {
	kept := terms[:0]
	if len(terms) <= fewTerms {
		for _, term := range terms {
			kept = addTerm(kept, term)
		}
		return kept
	}
	seen := make(map[string]struct{}, len(terms))
	for _, term := range terms {
		if seen[term] = struct{}{}; len(seen) > len(kept) {
			kept = append(kept, term)
		}
	}
	return kept
}

func (t token) isHashtag(folded []byte) bool {
	return t.tagEnd > 0 && folded[t.tagStart] == '#'
}

// isKatakanaPair reports whether a and b together make a term. Japanese spells
// names and loanwords in some eighty katakana, too few to narrow a search singly.
func isKatakanaPair(folded []byte, a, b token) bool {
	if a.end != b.start || b.class != unspaced {
		return false
	}
	first, _ := utf8.DecodeRune(a.in(folded))
	second, _ := utf8.DecodeRune(b.in(folded))
	return isKatakana(first) && isKatakana(second)
}

func addTerm(terms []string, term string) []string {
	if term = cutTerm(term); slices.Contains(terms, term) {
		return terms
	}
	return append(terms, term)
}

func cutTerm(term string) string {
	if len(term) <= MaxTermBytes {
		return term
	}
	end := MaxTermBytes
	for !utf8.RuneStart(term[end]) {
		end--
	}
	return term[:end]
}
