package text

import (
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Work measures the cost of matching, the same on every machine. One unit is about 10 ns of a fast core.
// Length is no guide to it: one character can fold to eighteen, and a long phrase can begin to match at every word.
type Work int

// The work of reading one byte of folded text, and of comparing one token.
const byteWork, tokenWork Work = 3, 4

// Work returns the most that it takes to read a name and hold the query against it.
func (q NameQuery) Work(name string) Work {
	folded := len(name)
	for i, r := range name {
		if r >= utf8.RuneSelf {
			folded += len(norm.NFKD.PropertiesString(name[i:]).Decomposition())
		}
	}
	return Work(folded) * (byteWork + Work(len(q.Words)))
}
