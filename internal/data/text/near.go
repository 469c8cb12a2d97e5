package text

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// How likely a rewording is to be what was meant.
const (
	likely = iota
	possible
)

// A rewording is what may stand in place of a word.
type rewording struct {
	words string
	odds  int
}

// A Slot is the place of a word, a hashtag or a phrase that every match of a query has.
type Slot struct {
	// Word is folded.
	Word                   string
	before, after, without string
}

// With returns the query with other words in the slot, or with none.
func (s Slot) With(words string) string {
	if words == "" {
		return s.without
	}
	return strings.Join(slices.DeleteFunc([]string{s.before, words, s.after}, func(w string) bool { return w == "" }), " ")
}

// Rewordings returns other ways to write the slot's word, the likeliest first. They need no vocabulary.
func (s Slot) Rewordings() (words []string) {
	all := rewordings(s.Word)
	slices.SortStableFunc(all, func(a, b rewording) int { return a.odds - b.odds })
	for _, r := range all {
		words = append(words, r.words)
	}
	return words
}

// Slots returns a query's slots, and the queries in which two neighbours have become one word.
// A query with OR has none, since each change of it would be as many searches again.
func Slots(query string) (slots []Slot, joined []string) {
	if asked, err := ParseSearch(query); err != nil || len(asked) > 1 {
		return nil, nil
	}
	pieces := cutPieces(query)
	places := requiredWords(pieces)
	for n, i := range places {
		slot := Slot{string(fold(nil, pieces[i].typed)), joinPieces(pieces[:i]), joinPieces(pieces[i+1:]), without(pieces, i)}
		if n > 0 && places[n-1] == i-1 {
			both := Slot{Word: slots[n-1].Word + slot.Word, before: slots[n-1].before, after: slot.after}
			if plainWord.MatchString(both.Word) {
				joined = append(joined, both.With(both.Word))
			}
		}
		slots = append(slots, slot)
	}
	return slots, joined
}

// A word is elided before a vowel, as in l'électricité. What follows the apostrophe of it's or we'll is no word.
var elided, afterElision = regexp.MustCompile(`^[-"]*\pL+'$`), regexp.MustCompile(`^[aeiouyh]`)

// CutLastWord cuts what is being typed before its last word, #hashtag or @name, which it folds.
// That is empty after a space, and in a filter's value, unless that is a name.
func CutLastWord(typed string) (before, word string) {
	before = strings.TrimRightFunc(typed, func(r rune) bool {
		return r == '_' || unicode.In(r, unicode.Letter, unicode.Mark, unicode.Number)
	})
	sign, size := utf8.DecodeLastRuneInString(before)
	if strings.ContainsRune("#＃@＠", sign) {
		before = before[:len(before)-size]
	}
	word = string(fold(nil, typed[len(before):]))
	folded := string(fold(nil, before)) // so that any space or quote counts, as it does in a search
	if lead := folded[strings.LastIndexAny(folded, " (")+1:]; strings.Trim(lead, `-"`) != "" &&
		(!elided.MatchString(lead) || !afterElision.MatchString(word)) &&
		(!strings.HasPrefix(word, "@") || !strings.HasSuffix(lead, "from:")) {
		return typed, ""
	}
	return before, word
}

// Finished returns what stands before a word that is being typed as a query, to which a word can be added.
// It closes an open phrase, and leaves out the operators and signs that wait for the word.
func Finished(before string) string {
	pieces := cutPieces(before)
	for _, last := range slices.Backward(pieces) {
		if last.closes() || !last.isBlank() && !isOperator(last.typed) {
			break
		}
		pieces = pieces[:len(pieces)-1]
	}
	return joinPieces(pieces)
}

// IsWord reports whether a term, which may be a stranger's, is a query for itself and nothing else.
func IsWord(term string) bool {
	before, word := CutLastWord(term)
	return before == "" && word == term && slices.Contains(Terms(term), term)
}

// requiredWords returns the places of the words and phrases that every match has.
func requiredWords(pieces []piece) []int {
	return slices.DeleteFunc(wantedPieces(pieces), func(i int) bool {
		return strings.ContainsAny(pieces[i].typed, ":：") || pieces[i].isBlank()
	})
}

// without takes a piece out, with an AND that would then join nothing, and so be a word.
// Any other AND stays, since it keeps lists of authors apart.
func without(pieces []piece, i int) string {
	before, after := pieces[:i], pieces[i+1:]
	begins := i == 0 || pieces[i-1].bracket && !pieces[i-1].closes()
	beforeAND := len(after) > 0 && after[0].is("AND")
	switch {
	case begins && beforeAND:
		after = after[1:]
	case i > 0 && pieces[i-1].is("AND") && (beforeAND || len(after) == 0 || after[0].closes()):
		before = before[:i-1]
	}
	return joinPieces(slices.Concat(before, after))
}

func joinPieces(pieces []piece) string {
	var parts []string
	for _, p := range pieces {
		if p.typed != "" {
			parts = append(parts, clause{body: p.typed, negated: p.minus}.String())
		}
	}
	return strings.Join(parts, " ")
}

var (
	plainWord = regexp.MustCompile(`^[a-z0-9]{3,30}$`)
	// beforeHyphen is the start of a word such as e-mail or covid-19.
	beforeHyphen = regexp.MustCompile(
		`^(?:([a-z]+)[0-9]+|(anti|co|e|ex|mid|multi|non|post|pre|re|self|semi|sub|t|x)[a-z]{2,})$`)
)

// rewordings returns the other ways to write a folded word, hashtag or phrase.
func rewordings(word string) (all []rewording) {
	switch tag, isTag := strings.CutPrefix(word, "#"); {
	case strings.HasPrefix(word, `"`):
		return []rewording{{strings.Trim(word, `"`), likely}}
	case isTag:
		all = append(all, rewording{tag, likely})
		for _, r := range inflections(tag) {
			all = append(all, rewording{"#" + r.words, r.odds})
		}
		return all
	case strings.Contains(word, "-"):
		all = append(all, rewording{strings.ReplaceAll(word, "-", ""), likely})
		last := strings.LastIndex(word, "-") + 1
		for _, r := range inflections(word[last:]) {
			all = append(all, rewording{word[:last] + r.words, r.odds})
		}
		return all
	case !plainWord.MatchString(word):
		return nil
	}
	if start := beforeHyphen.FindStringSubmatch(word); start != nil {
		cut := len(start[1] + start[2])
		all = append(all, rewording{word[:cut] + "-" + word[cut:], possible})
	}
	return append(all, inflections(word)...)
}
