package text

import (
	"slices"
	"unicode/utf8"
)

//go:generate go run gen_classes.go

// A class is the part that a character plays in text.
//
// Unicode may move a character to another category or script, and each Go release
// brings its own edition. So classes come from a table frozen at Unicode 15.0.
// Normalisation and lower-casing do use the toolchain's tables, but only for
// characters that 15.0 has, and for those Unicode promises that they never change.
type class uint8

const (
	punctuation class = iota
	space
	invisible // ignored wherever it stands: soft hyphens, direction marks, variation selectors
	letter
	digit
	unspaced // a letter of a script whose words are not set apart by spaces
	mark     // a combining mark that makes another word: an Indic vowel sign, a Thai tone
	accent   // a combining mark that people leave out when they search
	symbol   // a term by itself, as an emoji is
)

// An entry of classRanges holds the first code point of a range above these bits.
const (
	classBits     = 8
	classMask     = 0x7f
	unassignedBit = 0x80
)

var asciiClasses = func() (classes [utf8.RuneSelf]class) {
	for r := range classes {
		classes[r], _ = lookUp(rune(r))
	}
	return classes
}()

func classOf(r rune) class {
	if r < utf8.RuneSelf {
		return asciiClasses[r]
	}
	c, _ := lookUp(r)
	return c
}

// lookUp returns r's class, and whether Unicode 15.0 has r. A later character
// takes the class of the block that is set aside for it.
func lookUp(r rune) (c class, known bool) {
	if isCommonHan(r) {
		return unspaced, true
	}
	entry := rangeOf(r)
	return class(entry & classMask), entry&unassignedBit == 0
}

// digitValue relies on every set of digits being ten code points in order.
func digitValue(r rune) byte {
	return byte((r - rangeOf(r)>>classBits) % 10)
}

func rangeOf(r rune) int32 {
	after, _ := slices.BinarySearch(classRanges[:], (r+1)<<classBits)
	return classRanges[after-1]
}

const (
	zeroWidthSpace  = '\u200b'
	zeroWidthJoiner = '\u200d'
	keycap          = '\u20e3'
)

// isCommonHan spares nearly all Chinese characters the table and the normaliser.
func isCommonHan(r rune) bool { return r >= 0x4e00 && r <= 0x9fff }

func isSkinTone(r rune) bool   { return r >= 0x1f3fb && r <= 0x1f3ff }
func isFlagLetter(r rune) bool { return r >= 0x1f1e6 && r <= 0x1f1ff }
func isKatakana(r rune) bool   { return r >= 'ァ' && r <= 'ヾ' && r != '・' }
func isJamo(r rune) bool       { return r >= 0x1100 && r <= 0x11ff }

// isEmojiTag reports whether r spells out the region in a flag such as Scotland's.
func isEmojiTag(r rune) bool { return r >= 0xe0020 && r <= 0xe007f }

// bindsNext reports whether r never ends a syllable: the Thai and Lao vowels that
// are written before their consonant, and the Khmer and Myanmar signs that stack
// the next consonant under this one.
func bindsNext(r rune) bool {
	return r >= 'เ' && r <= 'ไ' || r >= 'ເ' && r <= 'ໄ' || r == '\u17d2' || r == '\u1039'
}

// bindsPrevious reports whether the letter r never starts a syllable: the Thai
// and Lao vowels that follow their consonant.
func bindsPrevious(r rune) bool {
	return r == 'ะ' || r == 'า' || r == 'ະ' || r == 'າ'
}
