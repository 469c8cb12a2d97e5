package text

import (
	"bytes"
	"slices"
	"strings"
)

// maxSyllableTerms bounds the terms taken from one run of an unspaced script, or of a link's escapes. Any
// one of them finds every match, so more would only lengthen the answer.
const maxSyllableTerms = 8

// A pattern is a run of tokens that a post must hold side by side and in order:
// one word, a phrase, "example.org" or a Chinese word.
type pattern struct {
	reading
	choices []respelling
	// isPrefix says that a post's word may go on after the last token.
	isPrefix bool
}

func newPattern(folded string) pattern {
	p := pattern{reading: reading{folded: []byte(folded)}}
	p.tokens = scan(nil, p.folded)
	return p
}

// Match reports whether a post's text satisfies the query's words, phrases and
// exclusions. The caller checks From, Since and Until.
func (q *Query) Match(text string) bool {
	matches, _ := q.Weigh(text)
	return matches
}

// Weigh is Match, and also returns the work that it took.
func (q *Query) Weigh(text string) (matches bool, work Work) {
	matches = q.match(text, &work)
	return matches, work
}

func (q *Query) match(text string, work *Work) bool {
	if len(q.required) == 0 && len(q.excluded) == 0 {
		return true
	}
	folded := fold(make([]byte, 0, usualBytes), text)
	*work += byteWork * Work(len(folded))
	first := reading{folded, make([]token, 0, usualTokens)}
	var second reading
	for _, p := range q.required {
		// Most posts of a long scan fail mayBeIn, and are never cut into tokens.
		if p.mayBeIn(folded) {
			if first = first.scanned(); p.isIn(first, work) {
				continue
			}
			if p.isIn(reading{folded: dropVersions(folded)}.scanned(), work) {
				continue
			}
		}
		if second.folded == nil {
			second.folded = reread(text, folded)
			*work += byteWork * Work(len(folded))
		}
		if !p.mayBeIn(second.folded) {
			return false
		}
		for i, t := range p.tokens {
			if t.tagEnd == 0 {
				continue
			}
			// A hashtag or mention has no second reading, though the words beside it have.
			tag := pattern{reading: reading{p.folded, p.tokens[i : i+1]}, isPrefix: p.isPrefix}
			if first = first.scanned(); !tag.isIn(first, work) {
				return false
			}
		}
		if second = second.scanned(); !p.isIn(second, work) {
			return false
		}
	}
	for _, p := range q.excluded {
		if first = first.scanned(); p.isIn(first, work) {
			return false
		}
	}
	return true
}

func (r reading) scanned() reading {
	if len(r.tokens) == 0 {
		r.tokens = scan(r.tokens, r.folded)
	}
	return r
}

func (p pattern) mayBeIn(post []byte) bool {
	for i, t := range p.tokens {
		if bytes.Contains(post, t.in(p.folded)) {
			continue
		}
		if !slices.ContainsFunc(p.choiceAround(i).others, func(other pattern) bool { return other.mayBeIn(post) }) {
			return false
		}
	}
	return true
}

// choiceAround returns the choice that token i is part of, which has no spellings if there is none.
func (p pattern) choiceAround(i int) respelling {
	for _, c := range p.choices {
		if c.from <= i && i < c.to {
			return c
		}
	}
	return respelling{from: i, to: i + 1}
}

func (p pattern) isIn(post reading, work *Work) bool {
	for j := range post.tokens {
		if p.goesOn(0, post, j, work) {
			return true
		}
	}
	return false
}

// goesOn reports whether the pattern from its token i on is in the post from its token j on.
func (p pattern) goesOn(i int, post reading, j int, work *Work) bool {
	*work += tokenWork
	switch {
	case i == len(p.tokens):
		return true
	case j == len(post.tokens), i > 0 && !p.allowsGap(i, post.gap(j)):
		return false
	case p.isToken(p.tokens[i], post, j) && p.goesOn(i+1, post, j+1, work):
		return true
	}
	c := p.choiceAround(i)
	for _, other := range c.others {
		if c.from == i && other.goesOn(0, post, j, work) && p.goesOn(c.to, post, j+len(other.tokens), work) {
			return true
		}
	}
	return false
}

func (p pattern) isToken(want token, post reading, j int) bool {
	got := post.tokens[j]
	return p.fits(want.in(p.folded), want.end, got.in(post.folded)) &&
		(want.tagEnd == 0 || p.fits(want.tagIn(p.folded), want.tagEnd, got.tagIn(post.folded))) &&
		(want.edges == 0 || p.meetsEdges(want, post, j))
}

// fits compares a part of the pattern, which ends at end, with a part of a post.
func (p pattern) fits(want []byte, end int, got []byte) bool {
	return bytes.Equal(want, got) || p.isPrefix && end == len(p.folded)-len("*") && bytes.HasPrefix(got, want)
}

// allowsGap reports whether a post may have got before the pattern's token i.
// Spaces, hyphens and the dot of a katakana name stand for any gap. Other punctuation must be the same, or
// "example.org" would find "for example, org charts".
func (p pattern) allowsGap(i int, got []byte) bool {
	want := p.gap(i)
	if len(want) == 0 {
		insideWord := p.tokens[i-1].class == unspaced && p.tokens[i].class == unspaced
		return !insideWord || len(got) == 0 || string(got) == " " && p.partsCompound(i)
	}
	return bytes.ContainsAny(want, " ,") || string(want) == "-" || string(want) == "・" || string(want) == tie ||
		bytes.Equal(want, got) || withOneWaveDash(want) == withOneWaveDash(got)
}

// withOneWaveDash unites the two code points that keyboards give for that sign. Folding turns the other into a tilde.
func withOneWaveDash(folded []byte) string { return strings.ReplaceAll(string(folded), "~", "〜") }

// split parts an unquoted pattern at commas and around emoji, where people mean
// separate words although they type no space.
func (p pattern) split() []pattern {
	var parts []pattern
	start := 0
	for i := 1; i < len(p.tokens); i++ {
		if p.tokens[i-1].class == symbol || p.tokens[i].class == symbol || bytes.ContainsRune(p.gap(i), ',') {
			parts = append(parts, pattern{reading: reading{p.folded, p.tokens[start:i]}})
			start = i
		}
	}
	return append(parts, pattern{reading: reading{p.folded, p.tokens[start:]}, isPrefix: p.isPrefix})
}

// addTerms adds terms that every post holding the pattern has, in any spelling. Where a
// narrower term covers a token, as its hashtag does, the token's own is left out.
func (p pattern) addTerms(terms []string) []string {
	coveredTo, syllables := 0, 0
	for i, t := range p.tokens {
		if len(p.choiceAround(i).others) > 0 {
			continue
		}
		escaped := i > 0 && bytes.HasSuffix(p.gap(i), []byte("%"))
		if i > 0 && len(p.gap(i)) > 0 && !escaped {
			syllables = 0
		}
		end := t.end
		switch {
		case t.isHashtag(p.folded):
			terms, coveredTo = addTerm(terms, string(t.tagIn(p.folded))), t.tagEnd
		case i+1 < len(p.tokens) && t.end > coveredTo && len(p.choiceAround(i+1).others) == 0 && isKatakanaPair(p.folded, t, p.tokens[i+1]):
			end = p.tokens[i+1].end
		}
		if end <= coveredTo {
			continue
		}
		if t.class == unspaced || escaped {
			if syllables++; syllables > maxSyllableTerms {
				continue
			}
		}
		terms, coveredTo = addTerm(terms, string(p.folded[t.start:end])), end
	}
	return terms
}

// termsOf returns the terms of each spelling of a choice, the typed one first.
func (p pattern) termsOf(c respelling) [][]string {
	spellings := [][]string{pattern{reading: reading{p.folded, p.tokens[c.from:c.to]}}.addTerms(nil)}
	for _, other := range c.others {
		spellings = append(spellings, other.addTerms(nil))
	}
	return spellings
}
