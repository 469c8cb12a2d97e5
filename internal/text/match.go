package text

import "bytes"

// maxSyllableTerms bounds the terms taken from one run of an unspaced script. Any
// one of them finds every match, so more would only lengthen the answer.
const maxSyllableTerms = 8

// A pattern is a run of tokens that a post must hold side by side and in order:
// one word, a phrase, "example.org" or a Chinese word.
type pattern struct {
	folded []byte
	tokens []token
}

// Match reports whether a post's text satisfies the query's words, phrases and
// exclusions. The caller checks From, Since and Until.
func (q *Query) Match(text string) bool {
	if len(q.required) == 0 && len(q.excluded) == 0 {
		return true
	}
	folded := fold(make([]byte, 0, usualBytes), text)
	// Most posts of a long scan fail here, before they are cut into tokens.
	for _, p := range q.required {
		if !p.mayBeIn(folded) {
			return false
		}
	}
	tokens := scan(make([]token, 0, usualTokens), folded)
	for _, p := range q.required {
		if !p.isIn(folded, tokens) {
			return false
		}
	}
	for _, p := range q.excluded {
		if p.isIn(folded, tokens) {
			return false
		}
	}
	return true
}

func (p pattern) mayBeIn(post []byte) bool {
	for _, t := range p.tokens {
		if !bytes.Contains(post, t.in(p.folded)) {
			return false
		}
	}
	return true
}

func (p pattern) isIn(post []byte, tokens []token) bool {
	for ; len(tokens) >= len(p.tokens); tokens = tokens[1:] {
		if p.begins(post, tokens) {
			return true
		}
	}
	return false
}

func (p pattern) begins(post []byte, tokens []token) bool {
	for i, want := range p.tokens {
		got := tokens[i]
		if !bytes.Equal(want.in(p.folded), got.in(post)) {
			return false
		}
		if want.tagEnd > 0 && !bytes.Equal(want.tagIn(p.folded), got.tagIn(post)) {
			return false
		}
		if i > 0 && !p.allowsGap(i, post[tokens[i-1].end:got.start]) {
			return false
		}
	}
	return true
}

// gap returns what stands between token i and the one before it.
func (p pattern) gap(i int) []byte {
	return p.folded[p.tokens[i-1].end:p.tokens[i].start]
}

// allowsGap reports whether a post may have got before the pattern's token i.
// Spaces and hyphens stand for any gap. Other punctuation must be the same, or
// "example.org" would find "for example, org charts".
func (p pattern) allowsGap(i int, got []byte) bool {
	want := p.gap(i)
	if len(want) == 0 {
		insideWord := p.tokens[i-1].class == unspaced && p.tokens[i].class == unspaced
		return !insideWord || len(got) == 0
	}
	return bytes.ContainsAny(want, " ,") || string(want) == "-" || bytes.Equal(want, got)
}

// split parts an unquoted pattern at commas and around emoji, where people mean
// separate words although they type no space.
func (p pattern) split() []pattern {
	var parts []pattern
	start := 0
	for i := 1; i < len(p.tokens); i++ {
		if p.tokens[i-1].class == symbol || p.tokens[i].class == symbol || bytes.ContainsRune(p.gap(i), ',') {
			parts = append(parts, pattern{p.folded, p.tokens[start:i]})
			start = i
		}
	}
	return append(parts, pattern{p.folded, p.tokens[start:]})
}

// addTerms adds terms that every post holding the pattern has. Where a narrower
// term covers a token, as its hashtag does, the token's own is left out.
func (p pattern) addTerms(terms []string) []string {
	coveredTo, syllables := 0, 0
	for i, t := range p.tokens {
		if i > 0 && len(p.gap(i)) > 0 {
			syllables = 0
		}
		end := t.end
		switch {
		case t.isHashtag(p.folded):
			terms, coveredTo = addTerm(terms, string(t.tagIn(p.folded))), t.tagEnd
		case i+1 < len(p.tokens) && t.end > coveredTo && isKatakanaPair(p.folded, t, p.tokens[i+1]):
			end = p.tokens[i+1].end
		}
		if end <= coveredTo {
			continue
		}
		if t.class == unspaced {
			if syllables++; syllables > maxSyllableTerms {
				continue
			}
		}
		terms, coveredTo = addTerm(terms, string(p.folded[t.start:end])), end
	}
	return terms
}
