package match

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// narrow is what a post surely holds.
type narrow struct {
	words []string // whole words, hashtags, mentions, links and lone emoji
	runs  []string // stretches of unspaced script
}

func readNarrowly(text string) narrow {
	var n narrow
	for chunk := range strings.FieldsSeq(narrowFold(text)) {
		switch {
		case all(chunk, isPlain):
			n.words = append(n.words, chunk)
		case isLink(chunk):
			n.words = append(n.words, trim(chunk))
		case isLoneEmoji(chunk):
			n.words = append(n.words, strings.TrimFunc(chunk, isInvisible))
		default:
			for piece := range strings.FieldsFuncSeq(chunk, breaker(chunk)) {
				n.add(trim(piece))
			}
		}
	}
	return n
}

func (n *narrow) add(piece string) {
	if piece == "" {
		return
	}
	n.words = append(n.words, piece)
	if tag, ok := strings.CutPrefix(piece, "#"); ok {
		if all(tag, isSpacedWordRune) {
			n.words = append(n.words, tag)
		}
		return
	}
	if !all(piece, func(r rune) bool { return isWordRune(r) || r == '-' }) {
		return
	}
	// A hyphen or a change to an unspaced script ends a word.
	for part := range strings.FieldsFuncSeq(piece, func(r rune) bool { return !isSpacedWordRune(r) }) {
		if part != piece && all(part, unicode.IsLetter) {
			n.words = append(n.words, part)
		}
	}
	n.runs = append(n.runs, strings.FieldsFunc(piece, func(r rune) bool { return !isUnspaced(r) })...)
}

func (n narrow) holds(word string) bool {
	if !all(word, isUnspaced) {
		return slices.Contains(n.words, word)
	}
	return slices.ContainsFunc(n.runs, func(run string) bool {
		before, after, found := strings.Cut(run, word)
		return found && isBoundary(before, run[len(before):]) && (isBoundary(word, after) || isKorean(word))
	})
}

// isBoundary reports whether a word may surely start or end between two parts of a run.
func isBoundary(before, after string) bool {
	if before == "" || after == "" {
		return true
	}
	last, _ := utf8.DecodeLastRuneInString(before)
	next, _ := utf8.DecodeRuneInString(after)
	// In Thai only a vowel that is written first surely starts a syllable.
	leads := func(r rune) bool { return r >= 'เ' && r <= 'ไ' }
	return leads(next) && !leads(last) || unicode.In(next, unicode.Han, unicode.Hiragana, unicode.Katakana)
}

// isKorean words are spaced, but are found with their particles attached.
func isKorean(word string) bool {
	return all(word, func(r rune) bool { return unicode.Is(unicode.Hangul, r) })
}

func isPlain(r rune) bool { return r >= 'a' && r <= 'z' || r >= '0' && r <= '9' }

func isSpacedWordRune(r rune) bool { return isWordRune(r) && !isUnspaced(r) }

func isLink(chunk string) bool {
	return strings.Contains(chunk, "/") || strings.Contains(chunk, "www.")
}

func isLoneEmoji(chunk string) bool {
	r, size := utf8.DecodeRuneInString(chunk)
	return isEmoji(r) && (chunk[size:] == "" || chunk[size:] == "\ufe0f")
}

// breaker tells the runes that surely end a word inside chunk.
func breaker(chunk string) func(rune) bool {
	hasDigit := strings.ContainsFunc(chunk, unicode.IsDigit) // 1,000 may be one word
	hasHebrew := strings.ContainsFunc(chunk, func(r rune) bool { return unicode.Is(unicode.Hebrew, r) })
	return func(r rune) bool {
		if hasHebrew && strings.ContainsRune(`"“”`, r) { // it may stand for gershayim
			return false
		}
		return isEmoji(r) || strings.ContainsRune(`!?()"“”…。、،؟।`, r) || r == ',' && !hasDigit
	}
}

// trim drops the punctuation around a word.
func trim(piece string) string {
	piece = strings.TrimLeftFunc(piece, func(r rune) bool { return strings.ContainsRune(`("'[{`, r) || isInvisible(r) })
	return strings.TrimRightFunc(piece, func(r rune) bool { return strings.ContainsRune(`)"']}.,:;!?`, r) || isInvisible(r) })
}

// Keys gives the distinct keys to index a post under. A post that a query surely
// matches has all of that query's keys.
func Keys(text string) []string {
	n := readNarrowly(text)
	keys := slices.DeleteFunc(n.words, func(w string) bool { return all(w, isUnspaced) })
	for _, run := range n.runs {
		keys = append(append(keys, grams(run, 1)...), grams(run, 2)...)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// grams gives every stretch of n runes in s.
func grams(s string, n int) []string {
	var out []string
	for runes := []rune(s); len(runes) >= n; runes = runes[1:] {
		out = append(out, string(runes[:n]))
	}
	return out
}

// Words gives distinct query words that surely find the post, in a fixed order.
func Words(text string) []string {
	const longest = 24 // runes
	n := readNarrowly(text)
	words := slices.DeleteFunc(slices.Clone(n.words), func(w string) bool {
		bare := strings.TrimPrefix(w, "#")
		return !all(bare, isSpacedWordRune) || bare != w && !strings.ContainsFunc(bare, unicode.IsLetter)
	})
	for _, run := range n.runs {
		words = append(words, cutRun(run)...)
	}
	words = slices.DeleteFunc(words, func(w string) bool {
		first, _ := utf8.DecodeRuneInString(strings.TrimPrefix(w, "#"))
		keycap := strings.ContainsRune(w, '\u20e3')
		return unicode.IsMark(first) || keycap || utf8.RuneCountInString(w) > longest || !n.holds(w)
	})
	slices.Sort(words)
	return slices.Compact(words)
}

// cutRun cuts unspaced text into pieces the size of words.
func cutRun(run string) []string {
	const shortest = 2 // runes
	var pieces []string
	start := 0
	for at := range run {
		if utf8.RuneCountInString(run[start:at]) >= shortest && isBoundary(run[:at], run[at:]) {
			pieces, start = append(pieces, run[start:at]), at
		}
	}
	return append(pieces, run[start:])
}
