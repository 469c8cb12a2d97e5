package archive

import (
	"encoding/json"
	"slices"
	"strings"

	"golang.org/x/net/html"
)

// outboxKey holds the activities in an ActivityPub outbox.
const outboxKey = "orderedItems"

// publicAudience lists the spellings that ActivityPub allows for "everyone".
var publicAudience = []string{"https://www.w3.org/ns/activitystreams#Public", "as:Public", "Public"}

func (r *reader) readOutbox(f *textFile) error {
	stream := newJSONStream(f)
	if err := stream.expect('{'); err != nil {
		return err
	}
	for stream.decoder.More() {
		key, err := stream.decoder.Token()
		switch {
		case err != nil:
			err = stream.fail(err)
		case key == outboxKey:
			err = stream.elements(func(line int, raw []byte) error { return r.emitJSON(f.name, line, raw, fromActivity) })
		default:
			_, _, err = stream.value()
		}
		if err != nil {
			return err
		}
	}
	if err := stream.expect('}'); err != nil {
		return err
	}
	return stream.end()
}

type activity struct {
	Type      string
	Published string
	To        any // one address or a list
	Object    json.RawMessage
}

type note struct {
	Published string
	Summary   string // the content warning
	Content   string // HTML
	To        any
	LocalOnly bool // set by forks of Mastodon on posts that must not leave their server
}

func fromActivity(raw []byte) (draft, error) {
	var a activity
	if err := json.Unmarshal(raw, &a); err != nil {
		return badJSON(err), nil
	}
	if a.Type == "Announce" {
		return draft{leftOut: Repost}, nil
	}
	if a.Type != "Create" {
		return unreadable(`expected an activity of type "Create" or "Announce", found %.40q`, a.Type), nil
	}
	n := note{Published: a.Published, To: a.To} // the note's own, if it has them, replace these
	if err := json.Unmarshal(a.Object, &n); err != nil {
		return unreadable(`the activity's "object" is not a post`), nil
	}
	// An unlisted post has everyone only in "cc". Its author asked to stay out of searches.
	if !addressesEveryone(n.To) || n.LocalOnly {
		return draft{leftOut: NotPublic}, nil
	}
	d := draft{text: plainText(n.Content), time: n.Published}
	if n.Summary != "" {
		d.text = "CW: " + n.Summary + "\n\n" + d.text
	}
	return d, nil
}

func addressesEveryone(to any) bool {
	if list, ok := to.([]any); ok {
		return slices.ContainsFunc(list, addressesEveryone)
	}
	address, _ := to.(string)
	return slices.Contains(publicAudience, address)
}

// plainText undoes Mastodon's markup. Links come out whole, because the parts that
// its pages hide are still in the text.
func plainText(markup string) string {
	var out strings.Builder
	tokens := html.NewTokenizer(strings.NewReader(markup))
	for kind := tokens.Next(); kind != html.ErrorToken; kind = tokens.Next() {
		switch token := tokens.Token(); {
		case kind == html.TextToken:
			out.WriteString(token.Data)
		case token.Data == "br", kind == html.EndTagToken && token.Data == "li":
			out.WriteString("\n")
		case kind == html.EndTagToken && slices.Contains(paragraphTags, token.Data):
			out.WriteString("\n\n")
		}
	}
	return out.String()
}

var paragraphTags = []string{"p", "div", "pre", "blockquote", "h1", "h2", "h3", "h4", "h5", "h6"}
