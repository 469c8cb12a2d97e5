package text

import "bytes"

// An edge is a demand that a query's token makes on what stands around it in a post. Punctuation
// is not indexed, so these only narrow a match.
type edge uint8

const (
	signed     edge = 1 << iota // the sign before it is part of the name: $CAT, .NET
	suffixed                    // so are the signs after it: C++, F#, Disney+
	noServer                    // a mention that names no server
	hostStart                   // the first label of a host name
	wholeHost                   // and no subdomain will do
	hostHyphen                  // a hyphen comes before it, and stands for no other gap
	hostEnd
	hashtagEnd // the last token of a hashtag

	// trailing are the demands on what follows a token.
	trailing = suffixed | hostEnd | hashtagEnd
)

// markEdges notes the demands of a query's tokens.
func (p pattern) markEdges() {
	for i := range p.tokens {
		t := &p.tokens[i]
		if t.tagEnd > 0 && !t.isHashtag(p.folded) && !namesServer(p.folded, t.tagEnd) {
			t.edges |= noServer
		}
		if t.isHashtag(p.folded) {
			last := i
			for !p.endsHashtag(last) {
				last++
			}
			p.tokens[last].edges |= hashtagEnd
		}
		if t.class != letter {
			continue
		}
		if before := string(p.folded[max(t.start-2, 0):t.start]); isNameSign(before) && !isDigit(p.folded, t.start) {
			t.edges |= signed
		}
		if len(suffixOf(p.folded, *t)) > 0 && t.tagEnd == 0 {
			t.edges |= suffixed
		}
	}
	p.markHosts()
}

// isNameSign reports whether the two bytes before a word are a sign by itself, unlike "...and".
func isNameSign(before string) bool {
	return before == "$" || before == " $" || before == "($" || before == ",$" || before == "." || before == " ."
}

// suffixOf returns the plus signs or the sharp that end a name.
func suffixOf(s []byte, t token) []byte {
	rest := s[t.end:]
	if len(rest) > 0 && rest[0] == '#' {
		return rest[:1]
	}
	return rest[:len(rest)-len(bytes.TrimLeft(rest, "+"))]
}

// namesServer reports whether "@host.name" follows the mention that ends at i.
func namesServer(s []byte, i int) bool {
	return i < len(s) && s[i] == '@' && bytes.IndexByte(s[i:tagEnd(s, i)], '.') > 0
}

// meetsEdges reports whether the post's token j meets the demands of the pattern's token want.
func (p pattern) meetsEdges(want token, post reading, j int) bool {
	got := post.tokens[j]
	switch {
	case want.edges&signed != 0 && (got.start == 0 || post.folded[got.start-1] != p.folded[want.start-1]),
		want.edges&suffixed != 0 && !bytes.Equal(suffixOf(p.folded, want), suffixOf(post.folded, got)),
		want.edges&noServer != 0 && namesServer(post.folded, got.tagEnd),
		want.edges&hashtagEnd != 0 && !post.endsHashtag(j),
		want.edges&hostHyphen != 0 && !isHyphens(post.gap(j)):
		return false
	}
	return want.edges&(hostStart|hostEnd) == 0 || post.hostAround(j).allows(want.edges, post, j)
}
