package text

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// A query cannot list every word that may stand beside its own in a post: "obrien" may hide an
// apostrophe anywhere, and "كتاب" may be tied to any other word. So a post with such a place is
// read a second time, with its words cut the other way, and is indexed under both readings.

const zeroWidthNonJoiner = '\u200c'

// reread returns the folded second reading of a post, or nil if it is the same as the first.
func reread(post string, folded []byte) []byte {
	second := folded
	if parted := partWords(post); parted != post {
		second = fold(nil, parted)
	}
	second = dropClitics(joinThousands(dropApostrophes(second)))
	if bytes.Equal(second, folded) {
		return nil
	}
	return second
}

// partWords puts spaces at each Persian half-space, and around each sign that folds to letters or digits.
func partWords(post string) string {
	var parted []byte
	var last rune
	copied := 0
	for i, r := range post {
		if r >= utf8.RuneSelf && (r == zeroWidthNonJoiner && isArabic(last) || standsForWords(r)) {
			end := i + utf8.RuneLen(r)
			parted, copied = append(parted, post[copied:i]+" "+post[i:end]+" "...), end
		}
		last = r
	}
	if parted == nil {
		return post
	}
	return string(parted) + post[copied:]
}

func isArabic(r rune) bool { return r >= 0x620 && r <= 0x6d5 }

// standsForWords covers ﷺ and ﷼, ℡ and ㎞, ½ and ², ① and ⑵.
func standsForWords(r rune) bool {
	switch {
	case r < '²':
		return false
	case r <= '¾', r >= 0x2070 && r <= 0x218f, r >= 0x2460 && r <= 0x24b5, r >= 0x3250 && r <= 0x33ff, r >= 0xfdf0 && r <= 0xfdfc:
		_, known := lookUp(r)
		return known && !keepsItsForm(r) && norm.NFKD.PropertiesString(string(r)).Decomposition() != nil
	}
	return false
}

// dropApostrophes joins "o'brien" and "ana's". It leaves the contractions, which a query spells
// out by itself or must not find.
func dropApostrophes(s []byte) []byte {
	if bytes.IndexByte(s, '\'') < 0 {
		return s
	}
	joined, copied := make([]byte, 0, len(s)), 0
	r := reading{s, scan(make([]token, 0, usualTokens), s)}
	for i := 0; i < len(r.tokens); i++ {
		first := i
		if i = r.elisionEnd(first); i == first {
			continue
		}
		if word := s[r.tokens[first].start:r.tokens[i].end]; !isContraction(string(word)) {
			joined = append(append(joined, s[copied:r.tokens[first].start]...), bytes.ReplaceAll(word, []byte("'"), nil)...)
			copied = r.tokens[i].end
		}
	}
	return append(joined, s[copied:]...)
}

// elisionEnd returns the last of the tokens that apostrophes join to token i.
func (r reading) elisionEnd(i int) int {
	for i+1 < len(r.tokens) && r.tokens[i].class == letter && r.tokens[i+1].class == letter && string(r.gap(i+1)) == "'" {
		i++
	}
	return i
}

var (
	// contractions are common enough for a second shard of each to matter.
	contractions = strings.Fields(`ain't aren't can't couldn't daren't didn't doesn't don't hadn't hasn't haven't isn't mightn't
		mustn't needn't oughtn't shan't shouldn't wasn't weren't won't wouldn't could've should've would've might've must've
		i'm i've you're you've you'll you'd he's he'd she's it's it'll it'd we've they're they've they'll they'd
		that's that'll there's here's what's where's who's how's let's y'all c'est j'ai`)
	// Without its apostrophe each of these is another common word.
	falseContractions = strings.Fields("we'll we're we'd he'll she'll she'd i'll i'd who're")
)

func isContraction(word string) bool {
	return slices.Contains(contractions, word) || slices.Contains(falseContractions, word)
}

var spacedThousands = regexp.MustCompile(`(^|[^0-9a-z.,:/])[1-9][0-9]{0,2}((?: |٬)[0-9]{3})+\b`)

// joinThousands joins "12 000". A query spells out the commas and dots by itself.
func joinThousands(s []byte) []byte {
	for i := 1; i < len(s)-3; i++ {
		if isDigit(s, i-1) && (s[i] == ' ' && isDigit(s, i+1) || s[i] == "٬"[0]) {
			// The copy keeps every other post's buffer off the heap.
			return spacedThousands.ReplaceAllFunc([]byte(string(s)), func(number []byte) []byte {
				lead := bytes.IndexAny(number, "123456789")
				return append(number[:lead:lead], strings.NewReplacer(" ", "", "٬", "").Replace(string(number[lead:]))...)
			})
		}
	}
	return s
}

const article = "ال"

// clitics are the Arabic conjunctions and prepositions that are written onto a word, with what is left
// of each and how many letters must follow. Before a bare word, all but "and" would cut too many roots.
var clitics = []struct {
	prefix, left string
	stem         int
}{
	{"وبال", article, 2}, {"وال", article, 2}, {"بال", article, 2}, {"كال", article, 2}, {"فال", article, 2},
	{"ولل", article, 2}, {"لل", article, 2}, {"و", "", 3},
}

func dropClitics(s []byte) []byte {
	if bytes.IndexByte(s, "و"[0]) < 0 { // each of them has a letter that starts with this byte
		return s
	}
	bare, copied := make([]byte, 0, len(s)), 0
	for _, t := range scan(make([]token, 0, usualTokens), s) {
		for _, c := range clitics {
			if stem, found := bytes.CutPrefix(t.in(s), []byte(c.prefix)); found && utf8.RuneCount(stem) >= c.stem {
				bare, copied = append(append(bare, s[copied:t.start]...), c.left...), t.end-len(stem)
				break
			}
		}
	}
	return append(bare, s[copied:]...)
}
