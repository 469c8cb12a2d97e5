package archive

import (
	"net/url"
	"slices"
	"strings"

	"golang.org/x/net/html"
)

// A mention is a handle as a post lists it beside its markup, with the address of that account.
type mention struct{ handle, address string }

var paragraphTags = []string{"p", "div", "pre", "blockquote", "h1", "h2", "h3", "h4", "h5", "h6"}

// plainText undoes Mastodon's markup. Links come out whole, because the parts that its pages
// hide are still in the text. A mention gets its server back: without one it is someone else.
func plainText(markup string, mentions []mention) string {
	return stripMarkup(markup, func(shown, address string) string { return serverOf(shown, address, mentions) })
}

// stripMarkup returns the text of markup, with what afterLink adds to each link.
func stripMarkup(markup string, afterLink func(shown, address string) string) string {
	var out strings.Builder
	var linkStart int
	var address string
	tokens := html.NewTokenizer(strings.NewReader(markup))
	for kind := tokens.Next(); kind != html.ErrorToken; kind = tokens.Next() {
		switch token := tokens.Token(); {
		case kind == html.TextToken:
			out.WriteString(token.Data)
		case kind == html.StartTagToken && token.Data == "a":
			linkStart, address = out.Len(), ""
			if i := slices.IndexFunc(token.Attr, func(a html.Attribute) bool { return a.Key == "href" }); i >= 0 {
				address = token.Attr[i].Val
			}
		case kind == html.EndTagToken && token.Data == "a":
			out.WriteString(afterLink(out.String()[linkStart:], address))
		case token.Data == "br", kind == html.EndTagToken && token.Data == "li":
			out.WriteString("\n")
		case kind == html.EndTagToken && slices.Contains(paragraphTags, token.Data):
			out.WriteString("\n\n")
		}
	}
	return out.String()
}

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
