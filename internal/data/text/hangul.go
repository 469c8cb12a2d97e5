package text

import (
	"slices"
	"strings"
	"unicode/utf8"
)

// A Korean keyboard builds each syllable from its letters, and shows 박ㄱ, 박고 and 박과 on the way to 박관.
// It also hangs a consonant on the last syllable until a vowel follows, and shows 잊 on the way to 이지.

const firstSyllable, lastSyllable = '가', '힣'

// The letters of a syllable's three parts, in Unicode's order.
var (
	initials = strings.Fields("ㄱ ㄲ ㄴ ㄷ ㄸ ㄹ ㅁ ㅂ ㅃ ㅅ ㅆ ㅇ ㅈ ㅉ ㅊ ㅋ ㅌ ㅍ ㅎ")
	vowels   = strings.Fields("ㅏ ㅐ ㅑ ㅒ ㅓ ㅔ ㅕ ㅖ ㅗ ㅗㅏ ㅗㅐ ㅗㅣ ㅛ ㅜ ㅜㅓ ㅜㅔ ㅜㅣ ㅠ ㅡ ㅡㅣ ㅣ")
	finals   = strings.Split(" ㄱ ㄲ ㄱㅅ ㄴ ㄴㅈ ㄴㅎ ㄷ ㄹ ㄹㄱ ㄹㅁ ㄹㅂ ㄹㅅ ㄹㅌ ㄹㅍ ㄹㅎ ㅁ ㅂ ㅂㅅ ㅅ ㅆ ㅇ ㅈ ㅊ ㅋ ㅌ ㅍ ㅎ", " ")
)

func isSyllable(r rune) bool { return r >= firstSyllable && r <= lastSyllable }

// partsCompound reports whether two syllables or more stand on each side of the start of a pattern's token i, with no
// gap. A compound of those is written with a space too. A single syllable would join the ends of unrelated words.
func (p pattern) partsCompound(i int) bool {
	if i < 2 || i+2 > len(p.tokens) {
		return false
	}
	return IsKorean(string(p.folded[p.tokens[i-2].start:p.tokens[i+1].end]))
}

// IsKorean reports whether a word is of whole Hangul syllables.
func IsKorean(word string) bool {
	return word != "" && !strings.ContainsFunc(word, func(r rune) bool { return !isSyllable(r) })
}

// keystrokes spells out the syllables of a text.
func keystrokes(s string) string {
	var keys strings.Builder
	for _, r := range s {
		if n := int(r - firstSyllable); isSyllable(r) {
			open := n / len(finals)
			keys.WriteString(initials[open/len(vowels)] + vowels[open%len(vowels)] + finals[n%len(finals)])
		} else {
			keys.WriteRune(r)
		}
	}
	return keys.String()
}

// Settled returns what a plain word is sure to begin with once its last syllable is finished.
// It reports false unless the word ends in Hangul. For a lone syllable that is the syllable without its last
// consonant, which is taken to begin the next.
func Settled(word string) (start string, composing bool) {
	last, size := utf8.DecodeLastRuneInString(word)
	start = word[:len(word)-size]
	if !isSyllable(last) {
		return start, slices.Contains(initials, string(last))
	}
	if final := int(last-firstSyllable) % len(finals); start == "" && final > 0 {
		_, size := utf8.DecodeLastRuneInString(finals[final])
		kept := slices.Index(finals, finals[final][:len(finals[final])-size])
		start = string(last - rune(final-kept))
	}
	return start, true
}

// Unfinished returns what a keyboard shows of a text's first syllable before its last consonant, as ㄱ, 고 and 과 of 관.
func Unfinished(s string) (shown []string) {
	first, _ := utf8.DecodeRuneInString(s)
	if !isSyllable(first) {
		return nil
	}
	open := int(first-firstSyllable) / len(finals)
	initial, typed := open/len(vowels), vowels[open%len(vowels)]
	shown = []string{initials[initial]}
	for i, vowel := range vowels {
		if strings.HasPrefix(typed, vowel) {
			shown = append(shown, string(firstSyllable+rune((initial*len(vowels)+i)*len(finals))))
		}
	}
	if start, _ := Settled(string(first)); start != "" && !slices.Contains(shown, start) {
		shown = append(shown, start) // as 살 of 삶
	}
	return shown
}

// Composes reports whether a keyboard shows a plain word on its way to a part of the name that starts a word.
func (n Name) Composes(word string) bool {
	last, size := utf8.DecodeLastRuneInString(word)
	typed := keystrokes(string(last))
	return slices.ContainsFunc(n.Tails, func(tail string) bool {
		rest, ok := strings.CutPrefix(tail, word[:len(word)-size])
		return ok && strings.HasPrefix(keystrokes(rest[:min(len(rest), 2*size)]), typed) // they reach into two at most
	})
}
