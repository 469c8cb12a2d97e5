package text

import (
	"bytes"
	"iter"
	"slices"
	"sort"
	"strings"
	"unicode/utf8"
)

const hashSigns = "#＃﹟"

// Hashtags yields where each hashtag of s starts and ends, in code points. As a query, each finds s.
func Hashtags(s string) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		if !strings.ContainsAny(s, hashSigns) {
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

// writtenEnd returns where a hashtag ends for its reader, given where its term ends.
// The term stops at the first sign, but some signs stand inside words.
func writtenEnd(folded []byte, end int) int {
	for end < len(folded) && folded[end] != ' ' {
		sign, _, next := at(folded, end)
		if !isInsideWord(folded[:end], sign, folded[next:]) {
			break
		}
		further := tagEnd(folded, next-1) // the sign's last byte stands in for the #
		if len(bytes.Trim(folded[next:further], "_")) == 0 {
			break
		}
		end = further
	}
	return end
}

// isInsideWord covers the middle dots of Catalan and Japanese, the wave dash that draws out a kana,
// and the geresh and gershayim of Hebrew, all as they are folded.
func isInsideWord(before []byte, sign rune, after []byte) bool {
	last, _ := utf8.DecodeLastRune(before)
	next, _ := utf8.DecodeRune(after)
	switch sign {
	case '~', '〜':
		return (kanaOf(last) != 0 || last == 'ー') && classOf(next) == unspaced
	case '\'', '"':
		return isHebrew(last) && isHebrew(next)
	}
	return sign == '·' || sign == '・'
}

func isHebrew(r rune) bool { return r >= 'א' && r <= 'ת' }

// isGershayim reports whether a quote between two texts is part of a Hebrew word, and so ends no phrase.
func isGershayim(before, after string) bool {
	unpointed := strings.TrimRightFunc(before, func(r rune) bool { return classOf(r) == accent })
	last, _ := utf8.DecodeLastRuneInString(unpointed)
	next, _ := utf8.DecodeRuneInString(after)
	return isHebrew(last) && isHebrew(next)
}

// endsHashtag reports whether no hashtag goes on past token j.
func (r reading) endsHashtag(j int) bool {
	for i := j; i >= 0 && j+1 < len(r.tokens); i-- {
		if t := r.tokens[i]; t.tagEnd > 0 {
			return !t.isHashtag(r.folded) || r.tokens[j+1].start >= writtenEnd(r.folded, t.tagEnd)
		}
	}
	return true
}

// FoldedHashtags returns the distinct hashtags of a post, each as a query for it, except those too long for a term.
func FoldedHashtags(post string) (tags []string) {
	if !strings.ContainsAny(post, hashSigns) {
		return nil
	}
	folded := fold(make([]byte, 0, usualBytes), post)
	for _, t := range scan(make([]token, 0, usualTokens), folded) {
		if !t.isHashtag(folded) {
			continue
		}
		if tag := folded[t.tagStart:writtenEnd(folded, t.tagEnd)]; len(tag) <= MaxTermBytes {
			tags = addTerm(tags, withOneWaveDash(tag))
		}
	}
	return tags
}

// IsFoldedHashtag reports whether s is one of those, and so a query for nothing else.
func IsFoldedHashtag(s string) bool {
	return len(s) <= MaxTermBytes && slices.Contains(FoldedHashtags(s), s)
}
