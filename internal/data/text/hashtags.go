package text

import (
	"bytes"
	"iter"
	"slices"
	"sort"
	"strings"
)

// Hashtags yields where each hashtag of s starts and ends, in code points. As a query, each finds s.
func Hashtags(s string) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		if !strings.ContainsAny(s, "#＃﹟") {
			return
		}
		folded, lengths := fold(nil, s), foldedLengths(s)
		// place undoes folding for an offset. What folds to nothing, as an accent does, stays with the text before it.
		place := func(offset int) int { return sort.SearchInts(lengths, offset+1) }
		// A tag may end inside what one character folds to.
		placeEnd := func(offset int) int { return max(place(offset), place(offset-1)+1) }
		for _, t := range scan(nil, folded) {
			if t.isHashtag(folded) && !yield(place(t.tagStart), placeEnd(writtenEnd(folded, t.tagEnd))) {
				return
			}
		}
	}
}

// writtenEnd goes on from the end of a hashtag's term over middle dots, which stand inside words in Catalan and names in Japanese.
func writtenEnd(folded []byte, end int) int {
	for {
		r, _, next := at(folded, end)
		if r != '·' && r != '・' {
			return end
		}
		further := tagEnd(folded, next-1) // the dot's last byte stands in for the sign
		if len(bytes.Trim(folded[next:further], "_")) == 0 {
			return end
		}
		end = further
	}
}

// IsHashtagTerm reports whether s is a hashtag as it is indexed, and so a query for nothing else.
func IsHashtagTerm(s string) bool {
	return strings.HasPrefix(s, "#") && len(s) <= MaxTermBytes && slices.Contains(Terms(s), s)
}
