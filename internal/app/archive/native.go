package archive

import (
	"cmp"
	"encoding/base64"
	"errors"
	"slices"
	"time"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/text"
)

// A Native is the rest of a post that Murmur has exported. Published exactly as it was, by the same identity, such
// a post has the same id in any network. So it cannot double, and replies to it still find it.
type Native struct {
	Labels  []string
	Payload []byte
	// An edited post's ID does not follow from its text.
	ID     string
	Edited time.Time
}

var nativeFields = []string{
	"format", "id", "author", "time", "edited", "edited_at", "text", "labels", "payload", "signed", "signature",
}

func isNative(cells []cell) bool {
	return plainName(norm.NFKC.String(cellNamed(cells, "format").value)) == api.ExportFormat
}

func (r *reader) fromNative(cells []cell) draft {
	body, labels := cellNamed(cells, "text"), cellNamed(cells, "labels").unpacked()
	payload, err := base64.StdEncoding.DecodeString(cellNamed(cells, "payload").value)
	native := &Native{Labels: labels.values(), Payload: payload, ID: cellNamed(cells, "id").value}
	edited := cmp.Or(cellNamed(cells, "edited").value, cellNamed(cells, "edited_at").value) // as a preview has it
	switch {
	case edited != "" && native.Edited.UnmarshalText([]byte(edited)) != nil:
		return unreadable(`"edited" is an RFC 3339 time`)
	case err != nil || len(payload) > posting.MaxPayload:
		return unreadable("a payload is up to %d bytes, in base64", posting.MaxPayload)
	case body.nested || !labels.nested && labels.value != "":
		return unreadable(`"text" is a string, and "labels" a list`)
	case posting.SetOf(body.value, native.Labels) != "" && slices.Contains(native.Labels, posting.MutesLabel):
		return draft{leftOut: MuteList} // earlier releases exported it, and only its own commands may publish it
	}
	d := draft{text: body.value, time: cellNamed(cells, "time").value, native: native}
	return r.screen(d, without(cells, nativeFields...))
}

// checkNative is check without the tidying, which would make another post.
// A peer has taken its time once, and judges it again by the network's clock.
func (r *reader) checkNative(d draft) Record {
	at, err := readTime(d.time, r.Zone, r.Order)
	if err == nil && at.Unix() < 0 {
		err = errTooEarly(d.time)
	}
	if !utf8.ValidString(d.text) {
		err = errNotUTF8
	}
	if err = errors.Join(err, text.CheckLabelled(d.text, d.native.Labels)); err != nil {
		return Record{LeftOut: Unreadable, Problem: err}
	}
	return Record{Text: d.text, Time: at.UTC(), Zone: at.Location(), Native: d.native}
}
