package text

import (
	"bytes"
	"net/url"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/idna"
)

// linkLabel is a trait that a post's text can have by itself.
const linkLabel = "has:link"

// hasLink reports whether a post has a link: an address on the web with its scheme, or what is surely a host name.
func hasLink(post string, work *Work) bool {
	r := reading{folded: fold(make([]byte, 0, usualBytes), post), tokens: make([]token, 0, usualTokens)}.scanned()
	*work += byteWork*Work(len(r.folded)) + tokenWork*Work(len(r.tokens))
	var h host
	for i := range r.tokens {
		if i > h.last && string(r.gap(i)) == "." {
			h = r.hostAround(i)
		}
		// After an @, a host is the server of a mention or of an address for mail.
		if r.hasSchemeAt(i) || h.certain && !bytes.HasSuffix(r.folded[:r.tokens[h.first].start], []byte("@")) {
			return true
		}
	}
	return false
}

func (r reading) hasSchemeAt(i int) bool {
	return i+1 < len(r.tokens) && string(r.gap(i+1)) == "://" && (r.word(i) == "http" || r.word(i) == "https")
}

var (
	linkParts = regexp.MustCompile(`^(?i:(https?://))?([\pL\pM\pN-]+(?:\.[\pL\pM\pN-]+)+)([/?]\S*)?$`)
	// The escapes of ASCII signs stay, since a link may mean something else without them.
	wideEscapes = regexp.MustCompile(`(%[89a-fA-F][0-9a-fA-F])+`)
	wideLetters = regexp.MustCompile(`[^\x00-\x7f]+`)
)

// linkSpellings returns the ways to write a link that has more than ASCII: its host with or without punycode,
// and its path with or without escapes. Their words differ, so each is an alternative of the search.
func linkSpellings(typed string) (spellings []string) {
	parts := linkParts.FindStringSubmatch(typed)
	if parts == nil {
		return nil
	}
	scheme, host, path := parts[1], parts[2], parts[3]
	if scheme+path == "" && !hasLink(host, new(Work)) && !strings.Contains(host, "xn--") {
		return nil
	}
	hosts := []string{host}
	if ascii, err := idna.Lookup.ToASCII(host); err == nil && strings.Contains(ascii, "xn--") {
		plain, _ := idna.Punycode.ToUnicode(ascii) // it has just been checked
		hosts = []string{plain, ascii}
	}
	plain := wideEscapes.ReplaceAllStringFunc(path, func(escapes string) string {
		if letters, _ := url.PathUnescape(escapes); utf8.ValidString(letters) && !hidesSyntax(letters) {
			return letters
		}
		return escapes
	})
	for _, host := range hosts {
		for _, path := range []string{plain, wideLetters.ReplaceAllStringFunc(plain, url.PathEscape)} {
			if spelling := scheme + host + path; utf8.RuneCountInString(spelling) <= MaxPostChars {
				spellings = append(spellings, spelling)
			}
		}
	}
	if len(hosts) == 1 && !wideLetters.MatchString(plain) {
		return nil
	}
	return spellings
}

// hidesSyntax reports whether letters would cut a query's clause in two.
func hidesSyntax(letters string) bool {
	return strings.Contains(string(fold(nil, "a"+letters+"a")), " ")
}
