// Package vocabulary says which words may have been meant by one that was typed. It knows the common terms of the
// map of heavy terms, and the words of some posts. It does no I/O.
package vocabulary

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/hbollon/go-edlib"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/text"
)

// A Change is how a word differs from the typed one. The likelier are less.
type Change int

// The changes.
const (
	// Reworded is another ending, a hyphen or a space.
	Reworded Change = iota
	// Unfinished is a word that begins with the typed one, which a typo seldom leaves it doing.
	Unfinished
	// OneTypo is a letter that is wrong, missing or extra, or two that are swapped.
	OneTypo
	TwoTypos
	// Dropped is no word at all.
	Dropped
)

// Shorter words than these are near too many others.
const leastForOneTypo, leastForTwoTypos = 3, 6

// Common has a level for each common term. A higher one is commoner.
type Common map[string]byte

// A Word is one that may have been meant.
type Word struct {
	// Term is spelled as in the posts, and folded if none has it.
	Term   string
	Change Change
	// Authors counts those of the posts who have used it, so that one author's many posts weigh as one.
	Authors int
	Level   byte
}

// Compare puts the likelier word first.
func Compare(a, b Word) int {
	return cmp.Or(cmp.Compare(a.Change, b.Change), b.Authors-a.Authors, cmp.Compare(b.Level, a.Level),
		len(a.Term)-len(b.Term), cmp.Compare(a.Term, b.Term))
}

// Corrections returns the words that are near a folded one, the likeliest first.
func (c Common) Corrections(typed string, posts []api.Post) []Word {
	letters := utf8.RuneCountInString(strings.TrimPrefix(typed, "#"))
	if letters < leastForOneTypo {
		return c.Completions(typed, posts)
	}
	return c.choose(typed, posts, func(term string) (Change, bool) {
		typos := 3
		if longer := utf8.RuneCountInString(term) - utf8.RuneCountInString(typed); max(longer, -longer) < typos {
			typos = edlib.OSADamerauLevenshteinDistance(typed, term)
		}
		switch {
		case strings.HasPrefix(term, typed):
			return Unfinished, true
		case typos == 1:
			return OneTypo, true
		}
		return TwoTypos, typos == 2 && letters >= leastForTwoTypos
	})
}

// Completions returns the longer words that begin with a folded one, the likeliest first.
func (c Common) Completions(typed string, posts []api.Post) []Word {
	return c.choose(typed, posts, func(term string) (Change, bool) { return Unfinished, strings.HasPrefix(term, typed) })
}

// Start returns a prefix query for the first two letters of a folded word or hashtag, or "" if it is shorter.
func Start(typed string) string {
	letters, n := []rune(typed), 2
	if strings.HasPrefix(typed, "#") {
		n++
	}
	if len(letters) < n {
		return ""
	}
	return string(letters[:n]) + "*"
}

// choose offers hashtags for a hashtag, and plain words for a plain one.
func (c Common) choose(typed string, posts []api.Post, judge func(term string) (Change, bool)) (words []Word) {
	authors := map[string][]string{}
	for term := range maps.Keys(c) {
		authors[term] = nil
	}
	for _, post := range posts {
		terms := text.Terms(post.Text)
		for word := range text.Written(post.Text) {
			if text.IsKorean(word) { // whose terms are its syllables
				terms = append(terms, word)
			}
		}
		for _, term := range terms {
			if !slices.Contains(authors[term], post.Author) {
				authors[term] = append(authors[term], post.Author)
			}
		}
	}
	for term, by := range authors {
		if term == typed || strings.HasPrefix(term, "#") != strings.HasPrefix(typed, "#") {
			continue
		}
		if change, near := judge(term); near && (text.IsWord(term) || text.IsKorean(term)) {
			words = append(words, Word{term, change, len(by), c[term]})
		}
	}
	slices.SortFunc(words, Compare)
	spell := SpelledAsIn(posts)
	for i := range words {
		words[i].Term = spell(words[i].Term)
	}
	return words
}

// SpelledAsIn returns how most of some posts' authors write a folded word or hashtag. Any other stays as it is.
func SpelledAsIn(posts []api.Post) func(term string) string {
	authors := map[string]map[string][]string{} // by term and spelling
	for _, post := range posts {
		for term, written := range text.Written(post.Text) {
			if authors[term] == nil {
				authors[term] = map[string][]string{}
			}
			if by := authors[term][written]; !slices.Contains(by, post.Author) {
				authors[term][written] = append(by, post.Author)
			}
		}
	}
	return func(term string) string {
		best := term
		for _, written := range slices.Sorted(maps.Keys(authors[term])) {
			if len(authors[term][written]) > len(authors[term][best]) {
				best = written
			}
		}
		return best
	}
}
