package archive

import (
	"cmp"
	"errors"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/unicode/norm"
)

// These name the list of posts in a file that is not just that list.
const threadsKey, reelsKey, facebookKey = "text_post_app_text_posts", "ig_reels_media", "status_updates_v2"

const maybePrivateProfile = "an export of Threads or Instagram does not show whether the account was private"

var errFacebook = errors.New("an export of Facebook does not say who could read each post: " +
	"if everyone could read all of them, add --facebook-public; to choose, also add --dry-run --json and edit those lines")

// isMeta reports whether a record is a post of Threads or Instagram, which has a list of media even if it is all text.
func isMeta(cells []cell) bool {
	return cellNamed(cells, "media").at("", "creation_timestamp").value != ""
}

var facebookFields = []string{"timestamp", "data", "attachments", "title", "tags"}

func isFacebook(cells []cell) bool {
	hasItsParts := cellNamed(cells, "data").nested || cellNamed(cells, "attachments").at("", "data").nested
	hasOthers := len(without(cells, facebookFields...)) > 0
	return cellNamed(cells, "timestamp").value != "" && (facebookText(cells) != "" || hasItsParts && !hasOthers)
}

// facebookText is what the member wrote. The "title" is Facebook's own sentence.
func facebookText(cells []cell) string {
	for _, item := range cellNamed(cells, "data").members() {
		if post := item.at("post").value; post != "" {
			return post
		}
	}
	return ""
}

// facebookMention holds the number of somebody else's account, its kind, and the name that the post showed.
var facebookMention = regexp.MustCompile(`@\[\d+:\d+:([^\]]*)\]`)

// fromFacebook adds the address of a shared link, which the text lacks.
func (r *reader) fromFacebook(cells []cell) draft {
	if !r.FacebookPublic {
		return draft{fatal: errFacebook}
	}
	shown := facebookMention.ReplaceAllString(bytewise(facebookText(cells)), "$1")
	d := draft{text: shown, time: cellNamed(cells, "timestamp").value, service: "facebook"}
	address := cellNamed(cells, "attachments").at("", "data", "", "external_context", "url").value
	if d.text != "" && !strings.Contains(d.text, address) {
		d.text += "\n" + address
	}
	return r.screen(d, without(cells, facebookFields...))
}

// fromMeta takes the text and time of a post from its first medium, unless it has its own.
func (r *reader) fromMeta(cells []cell) draft {
	file := r.files[len(r.files)-1]
	if private, err := r.isOfPrivateAccount(file); private || err != nil {
		return draft{leftOut: NotPublic, fatal: err}
	}
	own := func(name string) string {
		return cmp.Or(cellNamed(cells, name).value, cellNamed(cells, "media").at("", name).value)
	}
	d := draft{text: bytewise(own("title")), time: own("creation_timestamp"), unproven: maybePrivateProfile}
	d.service = "instagram"
	if cellNamed(cells, "media").at("", "text_app_post").nested || threadsFiles.MatchString(file) {
		d.service = "threads"
	}
	d.attached = bytewise(cellNamed(cells, "media").at("", "text_app_post", "snippet_text_attachment").value)
	return r.screen(d, without(cells, "media", "title", "creation_timestamp"))
}

// bytewise reads a text that has a character for each byte of UTF-8, as Meta writes it. Any other stays as it is.
func bytewise(text string) string {
	mended, err := charmap.ISO8859_1.NewEncoder().String(norm.NFC.String(text))
	if err == nil && utf8.ValidString(mended) {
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
