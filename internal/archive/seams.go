package archive

import (
	"bufio"
	"errors"
	"regexp"
	"slices"
	"strings"
)

// Files that were joined have a header and a byte-order mark at each seam. Rows that were read
// under the wrong header could be published by a column that says the opposite.

const byteOrderMark = "\ufeff"

var (
	errJoinedInLine  = errors.New("the column names of another file seem to follow this row: put a line break before them")
	errJoinedUndated = errors.New("this row seems to be the column names of another file: import that by itself, or give the row a time")

	// startsWithDigit tells an id or a count from the name of a column.
	startsWithDigit = regexp.MustCompile(`^\d`)
	// numberedName is one such as "media1".
	numberedName = regexp.MustCompile(`^\pL[\pL_ ]*\d\d?$`)
)

// A lineFeeder gives one line at a time, without a byte-order mark.
type lineFeeder struct {
	content *bufio.Reader
	// last is the line that is being read, and rest what is left of it.
	last, rest string
	err        error
}

func (l *lineFeeder) Read(p []byte) (int, error) {
	if l.rest == "" && l.err == nil {
		l.last, l.err = l.content.ReadString('\n')
		l.rest = strings.TrimPrefix(l.last, byteOrderMark)
	}
	if l.rest == "" {
		return 0, l.err
	}
	n := copy(p, l.rest)
	l.rest = l.rest[n:]
	return n, nil
}

func isColumnName(cell string) bool {
	return isFieldName(cell) || understoodAs(strings.Trim(cell, "\" \n")) != unknown
}

// endsInHeader reports whether a line that is no row has two names of columns. Prose between commas may have one.
func endsInHeader(line string, separator rune) bool {
	names, runIn := 0, 0
	for piece := range strings.SplitSeq(line, string(separator)) {
		ends := func(name string) bool { return strings.HasSuffix(plainName(piece), name) }
		switch {
		case isColumnName(piece):
			names++
		case slices.ContainsFunc(slices.Concat(fieldNames[textField], fieldNames[timeField]), ends): // the first has run into the row's last cell
			runIn = 1
		}
	}
	return names+runIn >= 2
}
