package archive

import (
	"encoding/json"
	"slices"
)

// Kinds of Nostr event. Only kind 1 is a public note, which screen sees to.
const (
	nostrDeletion = 5
	nostrRepost   = 6
)

// nostrLimits are the tags of a note that was meant for one relay (NIP-70), one group (NIP-29) or a limited time (NIP-40).
var nostrLimits = []string{"-", "h", "expiration"}

func (r *reader) fromNostr(raw []byte, cells []cell) draft {
	var event struct {
		ID, Content string
		Kind        int
		Tags        [][]string
	}
	if err := json.Unmarshal(raw, &event); err != nil {
		return badJSON(err)
	}
	d := draft{text: event.Content, former: event.Content, time: cellNamed(cells, "created_at").value, origin: event.ID}
	for _, tag := range event.Tags {
		switch {
		case len(tag) > 0 && slices.Contains(nostrLimits, tag[0]):
			d.leftOut = NotPublic
		case len(tag) > 1 && tag[0] == "content-warning":
			d.text = withWarning(tag[1], event.Content)
		case len(tag) > 1 && tag[0] == "e" && event.Kind == nostrDeletion:
			d.withdraws = append(d.withdraws, tag[1])
		}
	}
	if event.Kind == nostrRepost {
		return draft{leftOut: Repost}
	}
	return r.screen(d, cells)
}
