package text

import (
	"iter"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

var writtenWord = regexp.MustCompile(`#?[\pL\pM\pN_]+`)

// Written yields the words and hashtags of a post, each folded and as it was written, in lower case.
// A word with marks that folding drops and no letter takes up is given folded, so that nobody can deface it.
func Written(post string) iter.Seq2[string, string] {
	return func(yield func(folded, written string) bool) {
		for _, typed := range writtenWord.FindAllString(post, -1) {
			folded, written := string(fold(nil, typed)), strings.ToLower(norm.NFKC.String(typed))
			if utf8.RuneCountInString(written) > utf8.RuneCountInString(folded) || string(fold(nil, written)) != folded {
				written = folded
			}
			word, isTag := strings.CutPrefix(folded, "#")
			if !yield(folded, written) || isTag && !yield(word, strings.TrimPrefix(written, "#")) {
				return
			}
		}
	}
}
