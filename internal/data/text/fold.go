package text

import (
	"slices"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// maxMarks is more marks than any script puts on one letter. Dropping the rest
// keeps the normaliser from breaking up a long run with characters of its own.
const maxMarks = 8

// fold returns s without the differences that search ignores: case, accents,
// width, invisible characters and the like. Every kind of white space becomes ' '.
// Folding folded text changes nothing. ASCII text is folded into scratch, which
// may be nil.
func fold(scratch []byte, s string) []byte {
	folded := slices.Grow(scratch[:0], len(s))[:len(s)]
	for i := range len(s) {
		if s[i] >= utf8.RuneSelf {
			return foldUnicode(s)
		}
		folded[i] = foldedASCII[s[i]]
	}
	return folded
}

var foldedASCII = func() (folded [utf8.RuneSelf]byte) {
	for b := range folded {
		folded[b] = byte(unicode.ToLower(rune(b)))
		if asciiClasses[b] == space {
			folded[b] = ' '
		}
	}
	return folded
}()

func foldUnicode(s string) []byte {
	f := folder{out: make([]byte, 0, len(s)), baseClass: space}
	for i, r := range s {
		f.next(r, s[i:])
	}
	f.compose()
	return f.out
}

// foldedLengths returns, for each code point of s, how long the text up to and with it is once folded.
func foldedLengths(s string) (lengths []int) {
	f := folder{out: make([]byte, 0, len(s)), baseClass: space}
	for i, r := range s {
		f.next(r, s[i:])
		f.compose()
		// Nothing that follows can change what stands before a boundary.
		f.composed += max(0, norm.NFC.LastBoundary(f.out[f.composed:]))
		lengths = append(lengths, len(f.out))
	}
	return lengths
}

// next folds r, with which rest starts.
func (f *folder) next(r rune, rest string) {
	if r < utf8.RuneSelf {
		f.writeBase(rune(foldedASCII[r]), asciiClasses[r])
		return
	}
	switch c, known := lookUp(r); {
	case !known:
		// Newer tables may have rules for it, so the normaliser must not see it.
		f.compose()
		f.writeBase(r, c)
		f.composed = len(f.out)
	case c == invisible || isCommonHan(r) || keepsItsForm(r):
		f.add(r, c)
	default:
		f.addDecomposed(r, c, norm.NFKD.PropertiesString(rest).Decomposition())
	}
}

// keepsItsForm lists the characters that compatibility decomposition would harm:
// "Acme™" must not become one word, "ㅋㅠ" one syllable, or "7，8" one number.
func keepsItsForm(r rune) bool {
	switch r {
	case '™', '℠', '№', '´', '‼', '⁉', '，', utf8.RuneError:
		return true
	}
	return r >= 'ㄱ' && r <= 'ㆎ'
}

// respell returns what a lower-case character is searched as, or "" for itself.
// These are the variants that Unicode gives no decomposition.
func respell(r rune) string {
	switch r {
	case '’', '‘', 'ʼ', 'ʻ', '´', '׳':
		return "'"
	case '“', '”', '„', '‟', '«', '»', '״':
		return `"`
	case '‐', '‒', '–', '−', '־':
		return "-"
	case '٫':
		return "."
	case '—', '。', '፡', '、', '，', '،': // unlike ",", these commas do not join the digits of a number
		return " "
	}
	return respelledLetters[r]
}

var respelledLetters = map[rune]string{
	'ß': "ss", 'æ': "ae", 'œ': "oe", 'ø': "o", 'ı': "i", 'ł': "l", 'đ': "d", 'ħ': "h",
	'ɓ': "b", 'ɗ': "d", 'ƙ': "k", 'ƴ': "y",
	'ς': "σ",
	'ٱ': "ا", 'ک': "ك", 'ی': "ي", // Persian and Arabic keyboards give different code points
}

// A folder holds the state of folding one text.
type folder struct {
	out        []byte
	composed   int  // out is in its final form up to here
	composable bool // the rest holds marks or jamo
	base       rune // the last character written that is not a mark
	baseClass  class
	marks      int  // written since base
	pending    rune // a zero-width space or joiner, whose meaning depends on what follows
}

func (f *folder) addDecomposed(r rune, c class, parts []byte) {
	if parts == nil {
		f.add(r, c)
	}
	for _, part := range string(parts) {
		f.add(part, classOf(part))
	}
}

func (f *folder) add(r rune, c class) {
	switch {
	case r == zeroWidthSpace, r == zeroWidthJoiner:
		if f.pending != zeroWidthSpace {
			f.pending = r
		}
	case isEmojiTag(r) && f.base == '🏴' && f.pending == 0:
		f.out = utf8.AppendRune(f.out, r)
	case c == invisible, isSkinTone(r) && f.baseClass == symbol:
	case c == space:
		f.writeBase(' ', space)
	case c == digit:
		f.writeBase(rune('0'+digitValue(r)), digit)
	case c == mark, c == accent:
		f.addMark(r, c)
	case c == unspaced:
		f.composable = f.composable || isJamo(r)
		f.writeBase(r, c)
	default:
		f.addLowerCase(unicode.ToLower(r), c)
	}
}

func (f *folder) addLowerCase(r rune, c class) {
	spelling := respell(r)
	if spelling == "" {
		f.writeBase(r, c)
	}
	for _, part := range spelling {
		f.writeBase(part, classOf(part))
	}
}

func (f *folder) addMark(r rune, c class) {
	var matters bool
	switch {
	case r == keycap:
		matters = f.marks == 0 && (f.baseClass == digit || f.base == '#' || f.base == '*')
	case c == accent:
		// й, ў and ї are letters in their own right, unlike ё or a stressed vowel.
		matters = r == '\u0306' && (f.base == 'и' || f.base == 'у') || r == '\u0308' && f.base == 'і'
	default:
		matters = f.baseClass == letter || f.baseClass == unspaced
	}
	if matters && f.marks < maxMarks {
		f.out = utf8.AppendRune(f.out, r)
		f.marks++
		f.composable = true
	}
}

func (f *folder) writeBase(r rune, c class) {
	switch {
	case f.pending == zeroWidthJoiner && f.baseClass == symbol && c == symbol:
		f.out = utf8.AppendRune(f.out, zeroWidthJoiner)
	case f.pending == zeroWidthSpace && (f.baseClass != unspaced || c != unspaced):
		// Khmer and Thai writers put it between words, but not in their queries.
		f.out = append(f.out, ' ')
	}
	f.out = utf8.AppendRune(f.out, r)
	f.base, f.baseClass, f.marks, f.pending = r, c, 0, 0
}

// compose joins the marks that were kept to their letters, in canonical order.
func (f *folder) compose() {
	if f.composable {
		f.out = append(f.out[:f.composed], norm.NFC.String(string(f.out[f.composed:]))...)
		f.composable = false
	}
}
