package text

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// A host is a run of tokens that dots and hyphens join, such as "maps.not-example.org".
type host struct {
	first, last int
	dotted      bool
	// certain tells a host name from "node.js" and "os.path.join", whose parts are found like any words.
	certain bool
}

var (
	// The list is fixed here because all peers must agree on it. Inside a link any ending will do.
	commonEndings = strings.Fields("com org net edu gov mil int info biz app dev xyz social online site blog news example")
	// Other endings of two letters are countries'.
	fileEndings = strings.Fields("js ts py rb rs go sh md cs gz db")

	// The first group of each of these is an end of a link that does not make it another one.
	// A fragment that begins with / or ! names a page of an app.
	fragment = regexp.MustCompile(`/[^ #,]*(#[^ /!][^ ]*)$`)
	trackers = regexp.MustCompile(`((?:[?&](?:utm_\w+|\w+clid|igsh|igshid|si|feature|ref_src|mc_[ce]id)=[^& ]*)+)$`)
	ofTweet  = regexp.MustCompile(`/status/\d+((?:[?&][st]=[^& ]*)+)$`)
)

func isHyphens(gap []byte) bool { return len(gap) > 0 && len(bytes.Trim(gap, "-")) == 0 }

// hostAround returns the host that token j belongs to. It ends after its last dot: "example.org-based".
func (r reading) hostAround(j int) host {
	joined := func(i int) bool {
		return r.tokens[i-1].class == letter && r.tokens[i].class == letter && (string(r.gap(i)) == "." || isHyphens(r.gap(i)))
	}
	h := host{first: j, last: j}
	for h.first > 0 && joined(h.first) {
		h.first--
	}
	for i := h.first + 1; i < len(r.tokens) && joined(i); i++ {
		if string(r.gap(i)) == "." {
			h.last, h.dotted = i, true
		}
	}
	before, ending := r.folded[:r.tokens[h.first].start], r.word(h.last)
	h.dotted = h.dotted && utf8.RuneCountInString(ending) > 1 && !strings.ContainsAny(ending, "0123456789")
	inLink := bytes.HasSuffix(before, []byte("//")) || r.word(h.first) == "www" || h.first > 0 && string(r.gap(h.first)) == "@"
	h.certain = h.dotted && (inLink || slices.Contains(commonEndings, ending) || len(ending) == 2 && !slices.Contains(fileEndings, ending))
	return h
}

// allows reports whether the host that a query names may start or end at token j of this one.
func (h host) allows(edges edge, post reading, j int) bool {
	switch {
	case !h.certain:
		return true
	case edges&hostEnd != 0:
		return j >= h.last
	case j == h.first:
		return true
	}
	return string(post.gap(j)) == "." && (edges&wholeHost == 0 || post.word(j-1) == "www")
}

func (p pattern) markHosts() {
	for i := 0; i < len(p.tokens); i++ {
		h := p.hostAround(i)
		if !h.dotted || h.first != i {
			continue
		}
		p.tokens[h.first].edges |= hostStart
		p.tokens[h.last].edges |= hostEnd
		for i++; i < h.last; i++ {
			if h.certain && isHyphens(p.gap(i)) && p.folded[p.tokens[i].start] < utf8.RuneSelf { // ﷺ is hyphenated too
				p.tokens[i].edges |= hostHyphen
			}
		}
	}
}

// bareLink drops from a pattern that is a link what does not make it another one: the scheme, "www.",
// the fragment and the parameters that only say where it was shared.
func (p pattern) bareLink() pattern {
	start := 0
	if p.hasSchemeAt(0) {
		start = 1
	}
	if p.tokens[start].edges&hostStart == 0 {
		return p
	}
	if rest := (reading{p.folded, p.tokens[start+1:]}); p.word(start) == "www" && string(p.gap(start+1)) == "." && rest.hostAround(0).dotted {
		start++
	}
	if start > 0 {
		p.tokens[start].edges |= hostStart | wholeHost
	}
	p.tokens = p.tokens[start:]
	link := p.folded
	for _, end := range []*regexp.Regexp{fragment, trackers, ofTweet} {
		if at := end.FindSubmatchIndex(link); at != nil && p.tokens[0].start < at[2] {
			link = link[:at[2]]
		}
	}
	p.tokens = p.tokens[:len(p.tokens)-countFrom(p.tokens, len(link))]
	return p
}

func countFrom(tokens []token, offset int) (n int) {
	for n < len(tokens) && tokens[len(tokens)-1-n].start > offset {
		n++
	}
	return n
}
