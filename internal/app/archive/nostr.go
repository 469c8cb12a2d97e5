package archive

import (
	"errors"
	"slices"
	"strings"
)

// Kinds of Nostr event. Only kind 1 is a public note, which screen sees to.
const (
	nostrDeletion = "5"
	nostrRepost   = "6"
	nostrVanish   = "62" // NIP-62
)

// nostrLimits are the tags of a note that was meant for one relay (NIP-70), one group (NIP-29) or a limited time (NIP-40).
var nostrLimits = []string{"-", "h", "expiration"}

// relayEvent starts the message in which a relay sends an event, as its last element.
const relayEvent = "EVENT"

var (
	errNotText = errors.New(`"content" is not a string`)
	errBadTags = errors.New(`cannot read the event's "tags", so nothing was published: write them as JSON, like [["e", "..."]]`)
)

func (r *reader) fromNostr(event []cell) draft {
	get := func(name string) string { return strings.TrimSpace(cellNamed(event, name).value) }
	content, kind, tags := cellNamed(event, "content").value, get("kind"), cellNamed(event, "tags")
	own := func(id string) string { return get("pubkey") + " " + id } // only its author can delete a note
	d := draft{text: content, time: get("created_at"), sourceID: get("id")}
	d.former = reading{texts: []string{content}, time: d.time}
	if w, err := newRow(event); err == nil { // in a table it was read as any other row
		d.former.texts = append(d.former.texts, formerReading(w).texts...)
	}
	if d.sourceID != "" {
		d.origin = own(d.sourceID)
	}
	switch {
	case kind == nostrRepost:
		return draft{leftOut: Repost}
	case !isDigits(kind):
		return unreadable(`the event's "kind" is %.40q, not a number`, kind)
	case cellNamed(event, "content").nested:
		d.leftOut, d.problem = Unreadable, errNotText
	case !tags.isBlank() && (!tags.nested || slices.ContainsFunc(tags.members(), func(tag cell) bool { return !tag.nested })):
		return draft{fatal: errBadTags} // it may limit this note, or delete another
	}
	for _, tag := range tags.members() {
		parts := append(tag.members(), cell{}, cell{})
		switch name, value := parts[0].value, parts[1].value; {
		case slices.Contains(nostrLimits, name):
			d.leftOut = NotPublic
		case name == "content-warning":
			d.text = warned(value, content)
			d.former.texts = append(d.former.texts, formerWarned(value, content))
		case name == "e" && kind == nostrDeletion:
			d.withdraws = append(d.withdraws, own(value))
		case name == "relay" && value == "ALL_RELAYS" && kind == nostrVanish:
			d.vanishes = true
		}
	}
	return r.screen(d, without(event, "tags", "pubkey"))
}
