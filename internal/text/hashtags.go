package text

import (
	"iter"
	"sort"
	"strings"
)

// Hashtags yields where each hashtag that s is indexed under starts and ends, in code points.
func Hashtags(s string) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		if !strings.ContainsAny(s, "#＃﹟") {
			return
		}
		folded, lengths := fold(nil, s), foldedLengths(s)
		// place undoes folding for an offset. What folds to nothing, as an accent does, stays with the text before it.
		place := func(offset int) int { return sort.SearchInts(lengths, offset+1) }
		for _, t := range scan(nil, folded) {
			if t.isHashtag(folded) && !yield(place(t.tagStart), place(t.tagEnd)) {
				return
			}
		}
	}
}
