package archive

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// maxTitleLines is how far down the header may stand, below a title or notes.
const maxTitleLines = 20

// A header is the row that names a table's columns.
type header struct {
	line      int
	separator rune
	names     []string // up to the last that is not blank
	columns   columns
}

func newTableReader(content io.Reader, separator rune) *csv.Reader {
	rows := csv.NewReader(content)
	rows.Comma = separator
	rows.FieldsPerRecord = -1
	rows.TrimLeadingSpace = separator != '\t' // it would swallow empty fields
	rows.ReuseRecord = true
	return rows
}

// findHeader returns the first line that, under some separator, names a text and a
// time, or failing that a text. A title line can hold such a word too.
func findHeader(f *textFile) (header, error) {
	head, err := f.head()
	if err != nil {
		return header{}, err
	}
	lines := strings.SplitN(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(head)), "\n", maxTitleLines+1)
	var undated header
	for i, line := range lines[:min(len(lines), maxTitleLines)] {
		for _, separator := range ",;\t|" {
			names, _ := newTableReader(strings.NewReader(line), separator).Read() // a bad line is no header
			found, err := findColumns(names)
			switch h := (header{i + 1, separator, names[:filledWidth(names)], found}); {
			case !namesText(names, found):
			case err != nil:
				return header{}, f.failAt(h.line, err)
			case len(found[timeField]) > 0:
				return h, nil
			case undated.line == 0:
				undated = h
			}
		}
	}
	if undated.line == 0 {
		return header{}, f.failAt(1, fmt.Errorf(`expected JSON, or a row of column names such as "text,time", and found %.60q`, lines[0]))
	}
	return undated, nil
}

// namesText reports whether a header has a column for the text, or for the object that holds it.
func namesText(names []string, found columns) bool {
	return len(found[textField]) > 0 || slices.ContainsFunc(names, nestedText.MatchString)
}

var nestedText = regexp.MustCompile(`^(object[./]content|tweet[./]full_text|(value|record)[./]text)$`)

// filledWidth is the length of row without the blank fields at its end.
func filledWidth(row []string) int {
	for i, value := range slices.Backward(row) {
		if strings.TrimSpace(value) != "" {
			return i + 1
		}
	}
	return 0
}

func (r *reader) readTable(f *textFile) error {
	h, err := findHeader(f)
	if err != nil {
		return err
	}
	content := bufio.NewReader(f)
	for range h.line {
		if _, err := content.ReadString('\n'); err != nil && !errors.Is(err, io.EOF) {
			return f.failAt(h.line, err)
		}
	}
	lines := &lineFeeder{content: content}
	rows, doubtful := newTableReader(lines, h.separator), possibleNames{values: map[columnValue]int{}}
	for line := h.line; ; {
		f.startRecord()
		row, err := rows.Read()
		var d draft
		switch bad, _ := errors.AsType[*csv.ParseError](err); {
		case errors.Is(err, io.EOF):
			return nil
		case bad != nil:
			line = h.line + bad.StartLine
			d = unreadable(`a quote is out of place or never closed: put the field in quotes, and write "" for a quote inside it`)
			// It has swallowed other rows, which would go missing uncounted.
			if bad.Line > bad.StartLine {
				return f.failAt(line, d.problem)
			}
		case err != nil:
			return f.failAt(line+1, err)
		case filledWidth(row) == 0:
			continue
		default:
			line, _ = rows.FieldPos(0)
			line += h.line
			if again, isHeader, err := h.repeatedIn(row); err != nil {
				return f.failAt(line, err)
			} else if isHeader { // files were joined
				h.names, h.columns = slices.Clone(row[:filledWidth(row)]), again
				doubtful = possibleNames{values: map[columnValue]int{}}
				continue
			}
			d = r.fromLine(h, row)
			if seam := doubtful.hiding(row); seam > 0 && d.leftOut == "" {
				return f.failAt(seam, errJoinedUndated)
			}
			doubtful.note(h, row, line)
		}
		if (err != nil || filledWidth(row) > len(h.names)) && endsInHeader(lines.last, h.separator) {
			return f.failAt(line, errJoinedInLine)
		}
		if err := r.emit(f.name, line, d); err != nil {
			return err
		}
	}
}

func (r *reader) fromLine(h header, row []string) draft {
	if len(row) < len(h.names) || filledWidth(row) > len(h.names) {
		return unreadable("the header names %d columns and this row has %d: a text with %q or a line break in it must be in quotes",
			len(h.names), len(row), h.separator)
	}
	cells := make([]cell, len(h.names))
	for i, name := range h.names {
		if !utf8.ValidString(row[i]) && nestedText.MatchString(name) {
			return draft{leftOut: Unreadable, problem: errNotUTF8} // quote would silently alter it
		}
		if h.swallowsRow(row, i) && !(cell{value: row[i]}).unpacked().nested {
			return unreadable(`a quote seems to open here and close in a later row, which may not be public: ` +
				`put the field in quotes, and write "" for a quote inside it`)
		}
		if cells[i] = (cell{name: strings.TrimSpace(name), value: row[i]}); cells[i].name == "" {
			cells[i].name = fmt.Sprint("column ", i+1)
		}
	}
	return r.fromFields(cells)
}
