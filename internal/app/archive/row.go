package archive

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// fromFields reads one record. Its format is told from its fields, so that the format's rules apply however the file was saved.
func (r *reader) fromFields(cells []cell) (d draft) {
	cells = unflatten(cells)
	has := func(name string) bool { return !cellNamed(cells, name).isBlank() }
	switch {
	case isNative(cells):
		d = r.fromNative(cells)
	case cellNamed(cells, "tweet").nested:
		return r.fromArchivedTweet(cells)
	case has("type") && (has("object") || has("to")):
		return r.fromActivity(cells)
	case has("pubkey") && has("kind"):
		d = r.fromNostr(cells)
	case isMeta(cells):
		d = r.fromMeta(cells)
	case isFacebook(cells):
		d = r.fromFacebook(cells)
	default:
		cells = unwrapBluesky(cells)
		d = r.fromRow(cells, formatOf(cells))
	}
	d.author = authorOf(cells)
	return d
}

// A format is a kind of record that has its text and time in fields of the usual names.
type format int

const (
	plainFormat format = iota
	tweetFormat
	tweetTable // tweets, among columns of anyone's making
	statusFormat
	misskeyFormat
	blueskyFormat
)

func formatOf(cells []cell) format {
	var names []string
	for _, c := range cells {
		names = append(names, plainName(c.name))
	}
	hasAny := func(wanted ...string) bool {
		return slices.ContainsFunc(wanted, func(name string) bool { return slices.Contains(names, name) })
	}
	switch {
	case isBluesky(cells):
		return blueskyFormat
	case hasAny("idstr", "edithistorytweetids"), hasAny("tweetid") && hasAny("retweetedstatusid"):
		return tweetFormat
	case hasAny("tweetid", "tweet", "tweettext", "retweetedstatusid", "inreplytostatusid", "referencedtweets"), slices.ContainsFunc(cells, isTweetAddress):
		return tweetTable
	case hasAny("renoteid", "fileids", "visibleuserids", "reactionacceptance") && cellNamed(cells, "visibility").value != "":
		return misskeyFormat
	case (hasAny("reblogscount") || cellNamed(cells, "account").nested) && hasAny("content") && hasAny("spoilertext") && cellNamed(cells, "visibility").value != "":
		return statusFormat
	}
	return plainFormat
}

const maybeHiddenNotes = "Misskey's export does not show whether the account had hidden its older notes, or shown them only to followers or those signed in"

func (r *reader) fromRow(cells []cell, f format) draft {
	w, err := newRow(cells)
	body, warning := w.take(textField), w.take(warningField).value
	d := draft{text: body.value, edited: w.take(editedField).value, sourceID: w.take(originField).value, former: formerReading(w)}
	// Before it is trimmed, since the last byte of a letter such as à would pass for a space.
	if mended, ok := ungarbled(cellNamed(cells, body.name).value); ok && f == plainFormat && body.value != "" {
		d.text, d.caution = mended, mendedText
	}
	r.takeTime(w, &d)
	d.anyonesTime = f == plainFormat || f == tweetTable
	if d.sourceID != "" {
		d.origin = r.originOf(d)
	}
	switch {
	case err != nil:
		d.leftOut, d.problem = Unreadable, err
	case body.nested:
		d.leftOut, d.problem = Unreadable, fmt.Errorf("%q is not a string", body.name)
	case w.takeRepost():
		d.leftOut, d.problem = Repost, nil
	}
	others := w.others()
	switch {
	case f == tweetFormat, f == tweetTable:
		d, others = r.asTweet(d, cells), without(others, "display_text_range", "extended_tweet", "note_tweet")
	case f == blueskyFormat:
		d, others = asBluesky(d, cells), without(others, "tags")
	case f == misskeyFormat:
		d.unproven, others = maybeHiddenNotes, without(others, "tags")
	case isStatus(body, cells):
		d = asStatus(d, cells)
	}
	if f == statusFormat {
		others = without(others, "tags") // they repeat the text's hashtags
	}
	switch onlyFlag := f != statusFormat && f != misskeyFormat; { // those hold what the author typed
	case onlyFlag && isNo(warning):
	case onlyFlag && isYes(warning):
		d.text = warned("", d.text)
	default:
		d.text = withWarning(warning, d.text)
	}
	if f == plainFormat || f == tweetTable {
		d.unknown = r.unknownAmong(others)
		if record := body.unpacked(); record.nested && record.value[0] == '{' { // a whole record was put in place of the text
			others = append(others, cell{body.name + " as JSON", record.value, true})
		}
	}
	// A row that only says "deleted" does not repeat the post's time.
	if d = r.screen(d, others); d.leftOut == NotPublic && d.sourceID != "" && (body.value == "" || d.time == "") {
		d.withdraws = []string{d.sourceID}
	}
	return d
}

var timeOfDay = regexp.MustCompile(`^\d?\d:\d\d`)

// takeTime finds the time among columns that may each be blank, a flag, a day or a time of day.
func (r *reader) takeTime(w *row, d *draft) {
	var day, clock string
	for _, at := range w.columns[timeField] {
		switch value := w.value(at); {
		case isYes(value), isNo(value):
			continue
		case value == "":
		case timeOfDay.MatchString(value) && clock == "" && !isTime(value):
			clock = value
		case day == "":
			day = value
		case !isTime(value):
			continue
		}
		w.taken[at] = true
	}
	if d.time = strings.TrimSpace(day + " " + clock); day != "" && clock != "" && !isTime(d.time) && hasClock(day) {
		d.time = r.withClock(day, clock)
	}
	if unpublished := w.blankPublished(); unpublished != "" && !slices.Contains(r.Ignore, unpublished) && d.time != "" {
		d.leftOut = Doubtful
		d.problem = fmt.Errorf("%[1]q is blank, as in a draft. If such posts were published, add --ignore-field %[1]q", unpublished)
	}
	if zone := w.take(zoneField); zone.value != "" && !slices.Contains(r.Ignore, zone.name) {
		d.zone = zone.value
	}
}

// withClock sets the time of a day that has a clock of its own, if that is the zero with which programs write a date.
func (r *reader) withClock(day, clock string) string {
	at, err := parseTime(day, time.UTC, r.Order)
	if err != nil || !isMidnight(at) {
		return day
	}
	joined := at.Format(time.DateOnly) + " " + clock
	if dependsOnZone(joined, r.Order) && !dependsOnZone(day, r.Order) {
		joined += at.Format(" Z07:00")
	}
	return joined
}

// blankPublished names a column that would say that the post was published, if all such are blank.
func (w *row) blankPublished() (name string) {
	for _, at := range w.columns[timeField] {
		if !strings.HasPrefix(plainName(w.cells[at].name), "published") {
			continue
		}
		if w.value(at) != "" {
			return ""
		}
		name = w.cells[at].name
	}
	return name
}

// hasClock reports whether a time is more than a day.
func hasClock(value string) bool {
	return strings.Contains(value, ":") || unixTime.MatchString(value)
}

// zoneNamed returns the zone that a record names, or the default.
func (r *reader) zoneNamed(name string) (*time.Location, error) {
	if name == "" {
		return r.Zone, nil
	}
	zone, found := r.zones[name]
	if found {
		return zone, nil
	}
	zone, err := parseZone(name)
	if err == nil {
		if r.zones == nil {
			r.zones = map[string]*time.Location{}
		}
		r.zones[name] = zone
	}
	return zone, err
}
