package archive

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A field is a part of a post that a CSV column or a JSON key can hold. Those that say who could
// read it are in audience.go.
type field int

const (
	textField field = iota
	timeField
	dateField // the day, where timeField holds only the time of day
	warningField
	editedField
	originField
	repostField
	fieldCount
)

// fieldNames lists the usual names of each field, the preferred first, as plainName writes them.
var fieldNames = [fieldCount][]string{
	textField:    {"fulltext", "text", "content", "body", "message", "post", "tweet", "tweettext"},
	timeField:    {"createdat", "time", "timestamp", "datetime", "published", "publishedat", "postedat", "created", "date"},
	dateField:    {"date"},
	warningField: {"spoilertext", "cw", "contentwarning"},
	editedField:  {"editedat"},
	originField:  {"uri", "id"},
	repostField:  {"retweetedstatusid", "retweetedstatus", "reblog", "isretweet"},
}

// columns holds the position of each field in a row, or -1.
type columns [fieldCount]int

func findColumns(names []string) (columns, error) {
	plain := make([]string, len(names))
	for i, name := range names {
		plain[i] = plainName(name)
	}
	var found columns
	for f, usual := range fieldNames {
		found[f] = -1
		for _, name := range usual {
			if found[f] = slices.Index(plain, name); found[f] < 0 {
				continue
			}
			if slices.Contains(plain[found[f]+1:], name) {
				return found, fmt.Errorf("two fields are named %q", names[found[f]])
			}
			break
		}
	}
	if found[textField] < 0 {
		return found, fmt.Errorf(`no field is named "text", only %.200q`, strings.Join(names, ", "))
	}
	return found, nil
}

var timeOfDay = regexp.MustCompile(`^\d?\d:\d\d`)

// fromCells reads a record whose fields are known only by their names.
func (r *reader) fromCells(c columns, row []cell) draft {
	get := func(f field) string {
		if c[f] < 0 {
			return ""
		}
		return strings.TrimSpace(row[c[f]].value)
	}
	d := draft{text: get(textField), former: get(textField), time: get(timeField), edited: get(editedField)}
	if c[dateField] != c[timeField] && (d.time == "" || timeOfDay.MatchString(d.time)) {
		d.time = get(dateField) + " " + d.time
	}
	if id := get(originField); id != "" {
		d.sourceID, d.origin = id, id+" "+d.time // files that were joined may each count from 1
	}
	if isStatus(row[c[textField]], row) {
		d.text = plainText(d.text, statusMentions(row))
		if cellNamed(row, "local_only").isBlank() && markedLocalOnly(d.text) {
			d.leftOut = NotPublic
		}
	}
	d.text = withWarning(get(warningField), d.text)
	if repost := strings.ToLower(get(repostField)); repost != "" && !slices.Contains(noWords, repost) {
		d.leftOut = Repost
	}
	others := make([]cell, 0, len(row))
	for i, other := range row {
		if !slices.Contains(c[:], i) {
			others = append(others, other)
		}
	}
	return r.screen(d, others)
}

func withWarning(warning, body string) string {
	if warning == "" {
		return body
	}
	return "CW: " + warning + "\n\n" + body
}
