package archive

import (
	"fmt"
	"slices"
	"strings"
)

// A field is a part of a post that a CSV column or a JSON key can hold. Those that say who could
// read it are in audience.go.
type field int

const (
	textField field = iota
	timeField
	zoneField
	warningField
	editedField
	originField
	repostField
	fieldCount
)

// fieldNames lists the usual names of each field, the preferred first, as plainName writes them.
var fieldNames = [fieldCount][]string{
	textField:    {"fulltext", "text", "tweettext", "content", "body", "message", "post", "tweet"},
	timeField:    {"createdat", "time", "timestamp", "datetime", "published", "publishedat", "postedat", "created", "date"},
	zoneField:    {"timezone", "tz"},
	warningField: {"spoilertext", "cw", "contentwarning"},
	editedField:  {"editedat"},
	originField:  {"uri", "id"},
	repostField:  {"retweetedstatusid", "retweetedstatus", "reblog", "isretweet"},
}

// columns holds the positions of each field in a row, the preferred first. A table that was merged
// from two sources has several, and fills one or the other.
type columns [fieldCount][]int

func findColumns(names []string) (found columns, err error) {
	plain := make([]string, len(names))
	for i, name := range names {
		plain[i] = plainName(name)
	}
	for f, usual := range fieldNames {
		for _, name := range usual {
			at := slices.Index(plain, name)
			if at < 0 {
				continue
			}
			if found[f] = append(found[f], at); err == nil && slices.Contains(plain[at+1:], name) {
				err = fmt.Errorf("two fields are named %q", names[at])
			}
		}
	}
	return found, err
}

func isFieldName(name string) bool {
	plain := plainName(name)
	return slices.ContainsFunc(fieldNames[:], func(usual []string) bool { return slices.Contains(usual, plain) })
}

// A row is a record whose fields are known by their names. What is not taken from it is left for screen.
type row struct {
	cells   []cell
	columns columns
	taken   []bool
}

func newRow(cells []cell) (*row, error) {
	names := make([]string, len(cells))
	for i, c := range cells {
		names[i] = c.name
	}
	found, err := findColumns(names)
	if err == nil && len(found[textField]) == 0 {
		err = fmt.Errorf(`no field is named "text", only %.200q`, strings.Join(names, ", "))
	}
	return &row{cells: cells, columns: found, taken: make([]bool, len(cells))}, err
}

func (w *row) written(at int) string { return strings.TrimSpace(w.cells[at].value) }

// value is blank for a null. A post's text may be any word.
func (w *row) value(at int) string {
	if w.cells[at].isBlank() && !slices.Contains(w.columns[textField], at) {
		return ""
	}
	return w.written(at)
}

// take returns the first cell of a field that is not blank. It also takes those that add nothing to it.
func (w *row) take(f field) (first cell) {
	for _, at := range w.columns[f] {
		value := w.value(at)
		if first.value == "" && value != "" {
			first = cell{w.cells[at].name, value, w.cells[at].nested}
		}
		w.taken[at] = value == "" || !w.cells[at].nested && (value == first.value || f == originField)
	}
	return first
}

// takeRepost reports whether any field marks the record as a repost.
func (w *row) takeRepost() (repost bool) {
	for _, at := range w.columns[repostField] {
		repost = repost || !w.cells[at].isBlank() && !isNo(w.value(at))
		w.taken[at] = true
	}
	return repost
}

func (w *row) others() []cell {
	others := make([]cell, 0, len(w.cells))
	for at, c := range w.cells {
		if !w.taken[at] {
			others = append(others, c)
		}
	}
	return others
}

// warned puts a content warning before a text. Its reason may be blank. By itself, as above a picture, it makes no post.
func warned(reason, body string) string {
	switch {
	case strings.TrimSpace(body) == "":
		return ""
	case reason == "":
		return "CW\n\n" + body
	}
	return "CW: " + reason + "\n\n" + body
}

func withWarning(warning, body string) string {
	if warning == "" {
		return body
	}
	return warned(warning, body)
}
