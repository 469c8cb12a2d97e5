package text

import (
	"bytes"
	"unicode/utf8"
)

// A token is a word, a syllable of an unspaced script, or an emoji. Its offsets
// point into folded text.
type token struct {
	start, end int
	// The hashtag or mention that begins with this token, with its sign. A tag can
	// span several tokens. Both are 0 if there is none.
	tagStart, tagEnd int
	class            class // letter, unspaced or symbol
	edges            edge  // only in a query
}

func (t token) in(folded []byte) []byte    { return folded[t.start:t.end] }
func (t token) tagIn(folded []byte) []byte { return folded[t.tagStart:t.tagEnd] }

// A reading is a folded text and its tokens.
type reading struct {
	folded []byte
	tokens []token
}

func (r reading) word(i int) string { return string(r.tokens[i].in(r.folded)) }

// gap returns what stands between token i and the one before it.
func (r reading) gap(i int) []byte { return r.folded[r.tokens[i-1].end:r.tokens[i].start] }

// at returns the character at offset i and the offset after it. The end of the
// text reads as a space.
func at(s []byte, i int) (r rune, c class, next int) {
	if i >= len(s) {
		return ' ', space, i
	}
	if b := s[i]; b < utf8.RuneSelf {
		return rune(b), asciiClasses[b], i + 1
	}
	r, size := utf8.DecodeRune(s[i:])
	return r, classOf(r), i + size
}

// scan appends the tokens of the folded text s to tokens.
func scan(tokens []token, s []byte) []token {
	var tags tagFinder
	for i := 0; i < len(s); {
		r, c, next := at(s, i)
		switch {
		case isKeycap(s, i):
			c, next = symbol, next+utf8.RuneLen(keycap)
		case c == letter, c == digit:
			c, next = letter, wordEnd(s, i)
		case c == unspaced:
			next = syllableEnd(s, r, next)
		case c == symbol:
			next = emojiEnd(s, r, next)
		default:
			tags.seeSeparator(s, i)
			i = next
			continue
		}
		tokens = append(tokens, tags.label(token{start: i, end: next, class: c}))
		i = next
	}
	return tokens
}

func isKeycap(s []byte, i int) bool {
	return s[i] <= '9' && bytes.HasPrefix(s[i+1:], []byte(string(keycap)))
}

// wordEnd returns the end of the word that starts at i.
func wordEnd(s []byte, i int) int {
	for {
		r, c, next := at(s, i)
		switch {
		case c == letter, c == mark, c == digit && !isKeycap(s, i):
		case r == '_':
			// Underscores at a word's edge are emphasis, as in _this_.
			for next < len(s) && s[next] == '_' {
				next++
			}
			if !startsWord(s, next) {
				return i
			}
		case (r == '.' || r == ',') && isDigit(s, i-1) && isDigit(s, next) && startsWord(s, next):
		case r == '\'' && s[i-1] == 'n' && next < len(s) && s[next] == 't' && !startsWord(s, next+1):
			// Other apostrophes part two words, but "won" must not find "won't".
		default:
			return i
		}
		i = next
	}
}

func startsWord(s []byte, i int) bool {
	_, c, _ := at(s, i)
	return c == letter || c == digit && !isKeycap(s, i)
}

func isDigit(s []byte, i int) bool { return i < len(s) && s[i] >= '0' && s[i] <= '9' }

// syllableEnd returns the end of the letters and marks that go with last, which
// ends at i. No word of the language starts or ends inside such a group.
func syllableEnd(s []byte, last rune, i int) int {
	for {
		r, c, next := at(s, i)
		// A repeated vowel only draws the word out, as in "sooo".
		bound := c == mark || c == unspaced && (bindsNext(last) || bindsPrevious(r) && r != last)
		if !bound {
			return i
		}
		last, i = r, next
	}
}

// emojiEnd returns the end of the emoji whose first character ends at i.
func emojiEnd(s []byte, first rune, i int) int {
	if r, _, next := at(s, i); isFlagLetter(first) && isFlagLetter(r) {
		i = next
	}
	for {
		r, _, next := at(s, i)
		switch {
		case r == zeroWidthJoiner: // folding keeps it only between two symbols
			_, _, i = at(s, next)
		case isEmojiTag(r):
			i = next
		default:
			return i
		}
	}
}

// A tagFinder follows a scan and finds its hashtags and mentions.
type tagFinder struct {
	start, end int  // of the latest tag
	unclaimed  bool // no token carries that tag yet
	wordEnd    int  // of the latest word
	dotted     bool // a dot has followed a word since the last space, as in a host name
	inLink     bool
}

func (f *tagFinder) seeSeparator(s []byte, i int) {
	afterWord := i > 0 && f.wordEnd == i
	switch s[i] {
	case ' ', ',':
		f.dotted, f.inLink = false, false
	case '.':
		f.dotted = f.dotted || afterWord && startsWord(s, i+1)
	case '/':
		f.inLink = f.inLink || f.dotted || bytes.HasSuffix(s[:i], []byte(":/"))
	case '#', '@':
		// Not a tag: a link's fragment, "C#", "me@example.org". But "#one#two" is two.
		chained := s[i] == '#' && f.end == i
		if f.inLink || afterWord && !chained {
			return
		}
		if end := tagEnd(s, i); len(bytes.Trim(s[i+1:end], "_")) > 0 {
			f.start, f.end, f.unclaimed = i, end, true
		}
	}
}

func (f *tagFinder) label(t token) token {
	if f.unclaimed {
		t.tagStart, t.tagEnd, f.unclaimed = f.start, f.end, false
	}
	if t.class == letter {
		f.wordEnd = t.end
	}
	return t
}

// tagEnd returns the end of the hashtag or mention whose sign is at offset sign.
func tagEnd(s []byte, sign int) int {
	mention := s[sign] == '@'
	// In "@anaさん" the name ends with the Latin letters.
	spacedOnly := mention && startsWord(s, sign+1)
	for i := sign + 1; ; {
		r, c, next := at(s, i)
		switch {
		case startsWord(s, i):
			next = wordEnd(s, i)
		case c == unspaced && !spacedOnly:
			next = syllableEnd(s, r, next)
		case r == '_':
		case mention && (r == '.' || r == '-') && i > sign+1 && startsWord(s, next):
		default:
			return i
		}
		i = next
	}
}
