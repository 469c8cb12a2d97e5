package archive

import (
	"bytes"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/html"
)

// A mention is a handle as a post lists it beside its markup, with the address of that account.
type mention struct{ handle, address string }

var paragraphTags = []string{"p", "div", "pre", "blockquote", "h1", "h2", "h3", "h4", "h5", "h6"}

// lineTags stand on lines of their own, as paragraphTags do.
var lineTags = []string{"li", "ul", "ol", "dl", "dt", "dd", "hr", "table", "tr", "td", "th", "caption", "details", "summary", "figure", "figcaption"}

// surelyMarkup is a tag that HTML with any tag in it has, and prose has not.
var surelyMarkup = regexp.MustCompile(`(?i)</[a-z]\w*>|<(p|br|hr|img)(\s*/?>|\s+\w+=)`)

var struckTags = []string{"del", "s", "strike"}

// plainText undoes Mastodon's markup. Its own links come out whole, because the parts that its pages
// hide are still in the text. A mention gets its server back: without one it is someone else.
func plainText(markup string, mentions []mention) string {
	var out []byte
	var linkStart int
	var address string
	endLines := func(breaks string) {
		for len(out) > 0 && !bytes.HasSuffix(out, []byte(breaks)) {
			out = append(out, '\n')
		}
	}
	tokens := html.NewTokenizer(strings.NewReader(markup))
	for kind := tokens.Next(); kind != html.ErrorToken; kind = tokens.Next() {
		switch token := tokens.Token(); {
		case kind == html.TextToken:
			out = append(out, token.Data...)
		case kind == html.CommentToken:
		case kind == html.StartTagToken && token.Data == "a":
			linkStart, address = len(out), addressOf(token)
		case kind == html.EndTagToken && token.Data == "a":
			out, address = append(out[:linkStart], linkText(string(out[linkStart:]), address, mentions)...), ""
		case token.Data == "br":
			out = append(out, '\n')
		case slices.Contains(struckTags, token.Data):
			out = append(out, "~~"...)
		case slices.Contains(lineTags, token.Data):
			endLines("\n")
		case slices.Contains(paragraphTags, token.Data):
			endLines("\n\n")
		}
	}
	return string(out)
}

func addressOf(link html.Token) string {
	if i := slices.IndexFunc(link.Attr, func(a html.Attribute) bool { return a.Key == "href" }); i >= 0 {
		return link.Attr[i].Val
	}
	return ""
}

func linkText(shown, address string, mentions []mention) string {
	switch isName := !strings.Contains(shown, " "); {
	case isName && strings.HasPrefix(shown, "@"):
		return shown + serverOf(shown, address, mentions)
	case isName && strings.HasPrefix(shown, "#"), hostOf(address) == "":
		return shown
	}
	return withAddress(shown, address)
}

// withAddress returns the text of a link with its whole address: in place of a shortened one, or after a label.
func withAddress(shown, address string) string {
	bare := func(link string) string {
		if unescaped, err := url.PathUnescape(link); err == nil {
			link = unescaped
		}
		return strings.ToLower(strings.TrimSuffix(scheme.ReplaceAllString(link, ""), "/"))
	}
	switch start := strings.TrimRight(shown, ".…"); {
	case bare(shown) == bare(address):
		return shown
	case start == "", start != shown && strings.HasPrefix(bare(address), bare(start)):
		return address
	}
	return shown + " (" + address + ")"
}

var scheme = regexp.MustCompile(`^(?i)(https?://)?(www\.)?`)

// serverOf returns the "@server" that a link shown as "@name" leaves out. The listed handle comes
// first, because a server's handles may have another domain than its pages.
func serverOf(shown, address string, mentions []mention) string {
	name, isMention := strings.CutPrefix(shown, "@")
	host := hostOf(address)
	if !isMention || strings.ContainsAny(name, "@ ") || host == "" {
		return ""
	}
	for _, m := range mentions {
		listed, server, _ := strings.Cut(strings.TrimPrefix(m.handle, "@"), "@")
		if server != "" && strings.EqualFold(listed, name) && hostOf(m.address) == host {
			return "@" + server
		}
	}
	return "@" + host
}

func hostOf(address string) string {
	parsed, err := url.Parse(address)
	if err != nil {
		return ""
	}
	return parsed.Host
}

func mentionsIn(list cell, handleName, addressName string) (mentions []mention) {
	for _, item := range list.members() {
		fields := item.members()
		mentions = append(mentions, mention{cellNamed(fields, handleName).value, cellNamed(fields, addressName).value})
	}
	return mentions
}
