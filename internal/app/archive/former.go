package archive

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/html"

	"github.com/murmur-search/murmur/internal/data/text"
)

// What earlier releases made of a record may be on the network, or deleted there. An import must know it, so as
// neither to double it nor to bring it back. The readings here must never change.

// A Version is a text and a time under which a record may have been published.
type Version struct {
	Text string
	Time time.Time
}

// A reading is a record's texts in earlier releases, and the time that they took from it.
type reading struct {
	texts []string
	time  string
	// undated is a text that was also published as if the record had no time.
	undated string
}

var formerTextNames = []string{"fulltext", "text", "content", "body", "message", "post", "tweet", "tweettext"}

// formerReading goes by the first name of each field that is present, blank or not.
func formerReading(w *row) (former reading) {
	first := func(f field) string {
		if len(w.columns[f]) == 0 {
			return ""
		}
		return w.written(w.columns[f][0])
	}
	named := func(f field, name string) int {
		if i := slices.IndexFunc(w.columns[f], func(at int) bool { return plainName(w.cells[at].name) == name }); i >= 0 {
			return w.columns[f][i]
		}
		return -1
	}
	former.time = first(timeField)
	if date := named(timeField, "date"); date >= 0 && date != w.columns[timeField][0] && (former.time == "" || timeOfDay.MatchString(former.time)) {
		former.time = w.written(date) + " " + former.time
	}
	for _, name := range formerTextNames {
		at := named(textField, name)
		if at < 0 {
			continue
		}
		body := w.written(at)
		if name == "text" && body == "" && named(textField, "content") >= 0 {
			former.texts = []string{formerWarned(first(warningField), "")} // in a table, the warning went out alone
			continue
		}
		if former.texts = append(former.texts, body); isStatus(w.cells[at], w.cells) {
			body = formerPlainText(body, func(shown, address string) string { return serverOf(shown, address, statusMentions(w.cells)) })
		}
		former.texts = append(former.texts, formerWarned(first(warningField), body))
		break
	}
	return former
}

// formerWarned keeps a warning even if there is no text.
func formerWarned(warning, body string) string {
	if warning == "" {
		return body
	}
	return "CW: " + warning + "\n\n" + body
}

// formerPlainText breaks lines only where a block ends, and adds to each link what afterLink says.
func formerPlainText(markup string, afterLink func(shown, address string) string) string {
	var out strings.Builder
	var linkStart int
	var address string
	tokens := html.NewTokenizer(strings.NewReader(markup))
	for kind := tokens.Next(); kind != html.ErrorToken; kind = tokens.Next() {
		switch token := tokens.Token(); {
		case kind == html.TextToken:
			out.WriteString(token.Data)
		case kind == html.StartTagToken && token.Data == "a":
			linkStart, address = out.Len(), addressOf(token)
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

// versionsOf lists the earlier readings of a draft that differ from today's.
func (r *reader) versionsOf(d draft, today Record) (versions []Version) {
	add := func(body string, at time.Time) {
		is := func(v Version) bool { return v.Text == body && v.Time.Equal(at) }
		if !is(Version{today.Text, today.Time}) && !slices.ContainsFunc(versions, is) {
			versions = append(versions, Version{body, at.UTC()})
		}
	}
	value := strings.TrimSpace(d.former.time)
	for _, body := range slices.Compact(d.former.texts) {
		if body = tidy(body); body != today.Text && text.CheckPost(body) != nil {
			continue
		}
		if body != today.Text || value != d.time || d.zone != "" {
			if at, err := r.timeOf(draft{time: value}, body); err == nil {
				add(body, at)
			}
		}
		// The first release took 202401310930 for milliseconds.
		if millis, err := strconv.ParseInt(value, 10, 64); err == nil && len(value) == len("202401310930") && millis > 0 {
			add(body, time.UnixMilli(millis))
		}
	}
	if body := tidy(d.former.undated); body != "" {
		if at, err := r.timeOf(draft{}, body); err == nil {
			add(body, at)
		}
	}
	return versions
}
