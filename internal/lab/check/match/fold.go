// Package match is the lab's own idea of which posts a query finds. It shares no
// code with the peer, so that one mistake cannot be made on both sides.
//
// The public rules leave corners open, such as whether "user" finds "@user". So
// the package reads each post twice: narrowly, for what it surely holds, and
// widely, for what any fair reading could find in it. A post between the two may
// appear in an answer, and may be absent.
package match

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/width"
)

// narrowFold applies only the equivalences that are promised.
func narrowFold(s string) string {
	if isASCII(s) {
		return strings.ToLower(s)
	}
	var base rune
	return norm.NFC.String(strings.Map(func(r rune) rune {
		if !unicode.IsMark(r) {
			base = r
		}
		accent := isAccent(r) && unicode.In(base, unicode.Latin, unicode.Greek)
		if accent || isVowelPoint(r) || r == softHyphen {
			return -1
		}
		return plainForm(r)
	}, norm.NFD.String(cases.Fold().String(width.Fold.String(s)))))
}

// wideFold also applies every equivalence that a peer might reasonably add.
func wideFold(s string) string {
	if isASCII(s) {
		return strings.ToLower(s)
	}
	var base rune
	s = strings.Map(func(r rune) rune {
		if !unicode.IsMark(r) {
			base = r
		} else if isAccent(r) || !marksMatter(base) {
			return -1
		}
		if isVowelPoint(r) {
			return -1
		}
		if unicode.IsDigit(r) {
			return plainDigit(r)
		}
		return plainForm(r)
	}, norm.NFKD.String(cases.Fold().String(norm.NFKD.String(s))))
	return norm.NFC.String(lookalikes.Replace(s))
}

var lookalikes = strings.NewReplacer(
	"ø", "o", "ł", "l", "đ", "d", "ð", "d", "ħ", "h", "ŧ", "t", "æ", "ae", "œ", "oe", "þ", "th",
	"ɓ", "b", "ɗ", "d", "ƙ", "k", "ƴ", "y", "ى", "ي", "ی", "ي", "ک", "ك", "ة", "ه", "ٱ", "ا",
	"ہ", "ه", "ۃ", "ه", "ൺ", "ണ്", "ൻ", "ന്", "ർ", "ര്", "ൽ", "ല്", "ൾ", "ള്", "ൿ", "ക്", "ৎ", "ত্",
)

const softHyphen = 0xad

func plainForm(r rune) rune {
	switch r {
	case 'ı':
		return 'i'
	case '’':
		return '\''
	case '‐', '‑':
		return '-'
	}
	return r
}

// plainDigit relies on Unicode keeping each script's digits in a run from 0 to 9.
func plainDigit(r rune) rune {
	zero := r
	for unicode.IsDigit(zero - 1) {
		zero--
	}
	return '0' + (r-zero)%10
}

func isAccent(r rune) bool { return r >= 0x300 && r <= 0x36f }

// isVowelPoint covers Arabic's optional vowels and tatweel, and Hebrew's points.
func isVowelPoint(r rune) bool {
	return r >= 0x64b && r <= 0x652 || r == 0x640 || r >= 0x5b0 && r <= 0x5c2 && unicode.IsMark(r)
}

// marksMatter reports whether a mark on base makes a different word.
func marksMatter(base rune) bool {
	return unicode.IsLetter(base) &&
		!unicode.In(base, unicode.Latin, unicode.Greek, unicode.Cyrillic, unicode.Arabic, unicode.Hebrew)
}

// isUnspaced covers the scripts in which a word is found inside a longer run.
func isUnspaced(r rune) bool {
	return r >= 0xe00 && isWordRune(r) && !unicode.IsDigit(r) && (r == 'ー' || unicode.In(r, unicode.Thai,
		unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul, unicode.Lao, unicode.Khmer, unicode.Myanmar))
}

func isEmoji(r rune) bool { return r >= 0x1f300 && r <= 0x1faff || r >= 0x2600 && r <= 0x2767 }

func isInvisible(r rune) bool {
	return r >= softHyphen && unicode.In(r, unicode.Cf, unicode.Variation_Selector)
}

func isWordRune(r rune) bool {
	return unicode.IsLetter(r) || unicode.IsDigit(r) || r >= 0x300 && unicode.IsMark(r)
}

func isASCII(s string) bool { return all(s, func(r rune) bool { return r < utf8.RuneSelf }) }

// all reports whether s is not empty and f holds for each of its runes.
func all(s string, f func(rune) bool) bool {
	for _, r := range s {
		if !f(r) {
			return false
		}
	}
	return s != ""
}
