package match

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// A reading settles the open questions about where words end.
type reading struct {
	joinInvisible   bool // an invisible character is dropped rather than a break
	joinApostrophes bool // "don't" is "dont"
	joinSymbols     bool // a symbol such as ™ turns into letters of its neighbour
	joinThousands   bool // "1,200" and "1 200" are "1200"
	signsApart      bool // a sign such as ﷺ is a word of its own
}

// atom is the smallest thing a reading can find: a run of letters and digits,
// one character of an unspaced script, or one symbol.
type atom struct {
	text string
	tag  bool // it may start a hashtag
	tied bool // an underscore follows, so a hashtag does not end here
}

// couldHold reports whether any reading finds the word or phrase in the text.
func couldHold(text, word string) bool {
	for choice := range 32 {
		r := reading{choice&1 == 0, choice&2 != 0, choice&4 == 0, choice&8 != 0, choice&16 != 0}
		if holdsAtoms(r.atoms(text), r.atoms(bareLink(word))) {
			return true
		}
	}
	return false
}

func holdsAtoms(post, want []atom) bool {
	for ; len(post) >= len(want); post = post[1:] {
		if !slices.EqualFunc(post[:len(want)], want, func(p, w atom) bool { return couldSpell(p.text, w.text) && (p.tag || !w.tag) }) {
			continue
		}
		if last := len(want) - 1; last < 0 || !want[0].tag || post[last].tied == want[last].tied {
			return true
		}
	}
	return false
}

func (r reading) atoms(text string) []atom {
	var atoms []atom
	for chunk := range strings.FieldsSeq(r.fold(text)) {
		link := strings.Index(chunk, "://")
		start := -1
		end := func(at int) {
			if start < 0 {
				return
			}
			fragment := link >= 0 && link < start && isASCII(chunk[link:start])
			atoms = append(atoms, atom{
				text: chunk[start:at],
				tag:  strings.HasSuffix(strings.TrimRight(chunk[:start], "_"), "#") && !fragment,
				tied: strings.HasPrefix(chunk[at:], "_") && strings.ContainsFunc(chunk[at:], isWordRune),
			})
			start = -1
		}
		var last rune
		for i, c := range chunk {
			if !continues(last, c) {
				end(i)
			}
			if start < 0 && (isWordRune(c) || unicode.Is(unicode.So, c)) {
				start = i
			}
			last = c
		}
		end(len(chunk))
	}
	return atoms
}

var keycap = regexp.MustCompile("[0-9]\ufe0f?\u20e3")

func (r reading) fold(text string) string {
	if r.signsApart {
		text = setSignsApart(text)
	}
	if !r.joinSymbols {
		text = keycap.ReplaceAllString(text, " $0")
	}
	text = strings.Map(func(c rune) rune {
		switch {
		case isInvisible(c) && r.joinInvisible:
			return -1
		case isInvisible(c), !r.joinSymbols && c > unicode.MaxASCII && unicode.In(c, unicode.S, unicode.No, unicode.Me) && !isEmoji(c):
			return ' '
		case strings.ContainsRune("'’‘ʼ´`", c) && r.joinApostrophes:
			return -1
		case c == 'ʼ':
			return '\''
		}
		return c
	}, text)
	if text = strings.Map(toKatakana, wideFold(text)); r.joinThousands {
		return withoutSeparators(text)
	}
	return text
}

// continues reports whether c belongs to the same atom as the rune before it.
func continues(last, c rune) bool { return isSpacedWordRune(last) && isSpacedWordRune(c) }
