package text

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

// MaxNameQueryChars is the length of the longest search for people: any name, with room for spaces.
const MaxNameQueryChars = 100

// Name is a username or a display name as a search for people reads it.
type Name struct {
	// Plain is the folded name without spaces and punctuation, which people type in many ways.
	Plain string
	// Tails are Plain from the start of each word on. A syllable of an unspaced script, and an emoji, count as words.
	Tails []string
}

// ReadName reads any text as a name.
func ReadName(s string) Name {
	folded := fold(make([]byte, 0, usualBytes), s)
	plain, starts := make([]byte, 0, len(folded)), make([]int, 0, usualTokens)
	before := space
	for i := 0; i < len(folded); {
		r, c, next := at(folded, i)
		switch c {
		case unspaced:
			next = syllableEnd(folded, r, next)
		case symbol:
			next = emojiEnd(folded, r, next)
		case digit, mark, accent:
			c = letter
		}
		if c == letter || c == unspaced || c == symbol {
			if c != letter || before != letter {
				starts = append(starts, len(plain))
			}
			plain = append(plain, folded[i:next]...)
		}
		before, i = c, next
	}
	name := Name{Plain: string(plain), Tails: make([]string, len(starts))}
	for i, start := range starts {
		name.Tails[i] = name.Plain[start:]
	}
	return name
}

// Has reports whether plain text is in the name from the start of a word on.
func (n Name) Has(plain string) bool {
	return slices.ContainsFunc(n.Tails, func(tail string) bool { return strings.HasPrefix(tail, plain) })
}

// NameQuery is what a member has typed of somebody's name.
type NameQuery struct {
	// Username is the folded username that it spells, once its spaces are taken out, or empty if it can be none.
	Username string
	// Words are the plain forms of the parts between its spaces, and Plain is all of them together.
	Words []string
	Plain string
}

// ParseNameQuery reads a search for people. A leading @ is ignored.
func ParseNameQuery(s string) (q NameQuery, err error) {
	if !utf8.ValidString(s) {
		return q, errors.New("the name is not valid UTF-8")
	}
	if utf8.RuneCountInString(s) > MaxNameQueryChars {
		return q, fmt.Errorf("a search for people has at most %d characters", MaxNameQueryChars)
	}
	parts := strings.FieldsFunc(s, func(r rune) bool { return classOf(r) == space })
	for _, part := range parts {
		if word := ReadName(part).Plain; word != "" {
			q.Words = append(q.Words, word)
		}
	}
	q.Plain = strings.Join(q.Words, "")
	q.Username, _ = FoldUsername(strings.Join(parts, "")) // a display name may hold anything
	if q.Plain == "" && q.Username == "" {
		return q, errors.New("type the start of a username, or of a word in a display name")
	}
	return q, nil
}

// maxNameSpellings bounds the other spellings of a search for people, each of which has lists of its own.
const maxNameSpellings = 3

// NameSpellings returns the other ways to write a search for people, by the spellings that words have in posts.
// Those that differ in punctuation have the same plain form, and are left out.
func NameSpellings(query string) (others []string) {
	folded := string(fold(nil, query))
	all := []string{strings.Map(toHiragana, folded), strings.Map(toKatakana, folded)}
	var each [][]string
	words := strings.Fields(strings.TrimLeft(folded, " @"))
	for i, word := range words {
		var changed []string
		for _, spelling := range wordSpellings(word) {
			changed = append(changed, strings.Join(slices.Concat(words[:i], []string{spelling}, words[i+1:]), " "))
		}
		each = append(each, changed)
	}
	plains := []string{ReadName(query).Plain}
	for _, spelling := range append(all, inTurns(each)...) {
		if plain := ReadName(spelling).Plain; !slices.Contains(plains, plain) && len(others) < maxNameSpellings {
			others, plains = append(others, spelling), append(plains, plain)
		}
	}
	return others
}

// Mentions returns the distinct @names of a post, folded. One that names a server is of another network, and left out.
func Mentions(post string) (names []string) {
	folded := fold(nil, post)
	for _, t := range scan(nil, folded) {
		if t.tagEnd > 0 && !t.isHashtag(folded) && !namesServer(folded, t.tagEnd) {
			names = addTerm(names, string(t.tagIn(folded)))
		}
	}
	return names
}
