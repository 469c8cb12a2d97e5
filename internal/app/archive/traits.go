package archive

import (
	"regexp"
	"slices"
	"strings"
)

// traits are what a value could be, other than prose, wherever it stands. They show where a table's
// rows and headers really begin when its quotes or seams do not. "private" is both a name and a flag.
type traits uint8

const (
	nameTrait   traits = 1 << iota // the name of a known column
	numberTrait                    // an id, a count, or a time that may not be understood
	timeTrait
	flagTrait // yes, no or an audience, in a word
	markTrait // yes or no in one character, which prose has too, as in f(x,y,z) and 1,500
)

// numberedName is one such as "media1" or "tags/0/name".
var numberedName = regexp.MustCompile(`^\s*\pL[\pL_ ]*(\d\d?[\pL_]*|[./][\w./]*)$`)

// traitsOf takes no word after a space for a flag, since in prose a space follows the comma.
func traitsOf(value string) (all traits) {
	word := strings.ToLower(value)
	isAnswer := isYes(word) || isNo(word) || word == "x"
	isAudience := slices.Contains(publicWords, word) || slices.Contains(privateWords, word)
	note := func(t traits, found bool) {
		if found {
			all |= t
		}
	}
	note(nameTrait, isColumnName(value))
	note(numberTrait, strings.ContainsAny(value, "0123456789") && !numberedName.MatchString(value))
	note(timeTrait, isTime(strings.TrimSpace(value)))
	note(flagTrait, isAudience || isAnswer && len(word) > 1)
	note(markTrait, isAnswer && len(word) == 1)
	return all
}

// in reports whether a value has any of the traits.
func (t traits) in(value string) bool { return traitsOf(value)&t != 0 }

func isColumnName(cell string) bool {
	return isFieldName(cell) || understoodAs(strings.Trim(cell, "\" \n")) != unknown
}
