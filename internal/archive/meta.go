package archive

import (
	"cmp"
	"errors"
	"regexp"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
)

// threadsKey names the list of posts in an export of Threads.
const threadsKey = "text_post_app_text_posts"

const maybePrivateProfile = "an export of Threads or Instagram does not show whether the account was private"

var errFacebook = errors.New("an export of Facebook does not say who could read each post: " +
	`copy the public ones into a table with the columns "text" and "time"`)

// isMeta reports whether a record is a post of Threads or Instagram, which has a list of media even if it is all text.
func isMeta(cells []cell) bool {
	return cellNamed(cells, "media").at("", "creation_timestamp").value != ""
}

func isFacebook(cells []cell) bool {
	return cellNamed(cells, "timestamp").value != "" && cellNamed(cells, "data").at("", "post").value != ""
}

// fromMeta takes the text and time of a post from its first medium, unless it has its own.
func (r *reader) fromMeta(cells []cell) draft {
	own := func(name string) string {
		return cmp.Or(cellNamed(cells, name).value, cellNamed(cells, "media").at("", name).value)
	}
	d := draft{text: bytewise(own("title")), time: own("creation_timestamp"), unproven: maybePrivateProfile}
	return r.screen(d, without(cells, "media", "title", "creation_timestamp"))
}

// bytewise reads a text that has a character for each byte of UTF-8, as Meta writes it. Any other stays as it is.
func bytewise(text string) string {
	if mended, err := charmap.ISO8859_1.NewEncoder().String(text); err == nil && utf8.ValidString(mended) {
		return mended
	}
	return text
}

// garble is a control character, or the first byte of a Latin, Greek, Cyrillic, Hebrew or Arabic letter before
// a sign. A few honest texts are valid bytewise too, such as "CAFÉ" before a no-break space, but have neither.
var garble = regexp.MustCompile(`[\x{80}-\x{9f}]|[ÂÃÄÅÎÐ×Ø][¡-¿]|[ÂÐ]\x{a0}|(^|\PL|\p{Ll})Ã\x{a0}|[à-í][¡-¿][\x{a0}-¿]`)

const mendedText = `some texts had a character for each byte, as in "CafÃ©", and are read as "Café".`

// ungarbled mends a text that was copied from an export of Meta's.
func ungarbled(text string) (mended string, ok bool) {
	mended = bytewise(text)
	return mended, mended != text && garble.MatchString(text)
}
