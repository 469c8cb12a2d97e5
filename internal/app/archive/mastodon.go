package archive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

// publicAudience lists the spellings that ActivityPub allows for "everyone".
var publicAudience = []string{"https://www.w3.org/ns/activitystreams#Public", "as:Public", "Public"}

func (r *reader) readContext(stream *jsonStream) error {
	_, context, err := stream.value()
	if err != nil || !isGlitchContext(context) {
		return err
	}
	if r.glitch = true; r.actor != nil && !r.NoLocalOnly { // posts came before the context
		return stream.file.failAt(stream.line(), errMaybeLocalOnly)
	}
	return nil
}

// mastodonActor is what an archive's actor.json says about the account.
type mastodonActor struct{ optedOut bool }

var actorFile = regexp.MustCompile(`^actor\.json$`)

func (s *mastodonActor) read(name string, content io.Reader) error {
	_, actor, err := newJSONStream(newTextFile(name, content)).value()
	if err != nil {
		return fmt.Errorf("cannot read the account's settings: %w", err)
	}
	s.optedOut = slices.ContainsFunc(cellsOf(actor), optsOut)
	return nil
}

// glitch-soc exports a local-only post as addressed to everyone. The post used to end in an eye, which
// an edit could remove. Since glitchDropsEye nothing marks it.
const glitchDropsEye = "2026-01-26"

var errMaybeLocalOnly = errors.New("glitch-soc does not mark a local-only post that was edited, or made since January 2026. " +
	"If you made none, add --no-local-only")

// isGlitchContext knows glitch-soc by an extension that Mastodon itself does not declare.
func isGlitchContext(context []byte) bool { return bytes.Contains(context, []byte(`"directMessage"`)) }

func markedLocalOnly(body string) bool {
	return strings.HasSuffix(strings.TrimRight(body, " \n\ufe0f\u200b"), "👁")
}

func (r *reader) fromActivity(activity []cell) (d draft) {
	if r.actor == nil {
		r.actor = new(mastodonActor)
		if err := r.archive(actorFile, r.actor.read); err != nil {
			return draft{fatal: err}
		}
	}
	object := cellNamed(activity, "object")
	author := authorOf(activity)
	switch kind := cellNamed(activity, "type").value; {
	case kind == "Announce":
		d = draft{leftOut: Repost}
	case kind == "Delete":
		d = draft{leftOut: Withdrawn, withdraws: []string{cmp.Or(object.at("id").value, object.value)}}
	case kind != "Create" && kind != "Update":
		d = unreadable(`expected an activity of type "Create" or "Announce", found %.40q`, kind)
	case !object.nested || !strings.HasPrefix(object.value, "{"):
		d = unreadable(`the activity's "object" is not a post`)
	default:
		d = r.fromNote(object.members(), without(activity, "object"))
		author = cmp.Or(authorOf(object.members()), author)
	}
	d.author = author
	return d
}

func (r *reader) fromNote(note, activity []cell) draft {
	get := func(name string) string { return cellNamed(note, name).value }
	content, warning, mentions := get("content"), get("summary"), mentionsIn(cellNamed(note, "tag"), "name", "href")
	d := draft{
		text:   withWarning(warning, plainText(content, mentions)),
		time:   cmp.Or(get("published"), cellNamed(activity, "published").value),
		edited: get("updated"), origin: get("id"),
	}
	d.former = reading{time: d.time, texts: []string{
		formerWarned(warning, formerPlainText(content, func(_, _ string) string { return "" })),
		formerWarned(warning, formerPlainText(content, func(shown, address string) string {
			return serverOf(shown, address, mentions)
		})),
	}}
	if r.actor.optedOut {
		d.caution = optedOutOfSearch
	}
	both := slices.Concat(note, activity)
	switch {
	case !addressesEveryone(both), markedLocalOnly(d.text):
		d.leftOut = NotPublic
	case r.glitch && !r.NoLocalOnly && get("localOnly") == "" && (d.edited != "" || d.time >= glitchDropsEye):
		d.leftOut, d.problem = Doubtful, errMaybeLocalOnly
	}
	return r.screen(d, without(both, "to", "cc", "attributedTo", "published", "oneOf", "anyOf", "signature", "proof", "tag"))
}

// addressesEveryone reports whether there is a "to", and each one names everyone. An unlisted post has
// everyone only in "cc": its author asked to stay out of searches.
func addressesEveryone(fields []cell) (public bool) {
	isEveryone := func(c cell) bool { return slices.Contains(publicAudience, c.value) }
	for _, c := range fields {
		if c.name != "to" {
			continue
		}
		if public = isEveryone(c) || slices.ContainsFunc(c.members(), isEveryone); !public {
			break
		}
	}
	return public
}

// isStatus reports whether a record is a status of Mastodon's API, whose content is HTML.
func isStatus(body cell, row []cell) bool {
	statusOnly := func(c cell) bool { return c.name == "spoiler_text" || c.name == "reblogs_count" }
	paragraphs := strings.HasPrefix(body.value, "<p>") && strings.HasSuffix(body.value, "</p>")
	return plainName(body.name) == "content" && (paragraphs || slices.ContainsFunc(row, statusOnly))
}

func asStatus(d draft, status []cell) draft {
	if !strings.Contains(d.text, "<") || surelyMarkup.MatchString(d.text) { // or a table's maker has taken the markup out
		d.text = plainText(d.text, statusMentions(status))
	}
	if cellNamed(status, "local_only").isBlank() && markedLocalOnly(d.text) {
		d.leftOut = NotPublic
	}
	return d
}

func statusMentions(status []cell) []mention {
	return mentionsIn(cellNamed(status, "mentions"), "acct", "url")
}
