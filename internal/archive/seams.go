package archive

import (
	"bufio"
	"errors"
	"slices"
	"strings"
)

// Files that were joined have a header and a byte-order mark at each seam. Rows that were read
// under the wrong header could be published by a column that says the opposite.

const byteOrderMark = "\ufeff"

var errJoinedInLine = errors.New("the column names of another file seem to follow this row: put a line break before them")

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

// endsInHeader reports whether a line that is no row has column names after its last digit.
func endsInHeader(line string, separator rune) bool {
	pieces := strings.Split(line[strings.LastIndexAny(line, "0123456789")+1:], string(separator))
	found, _ := findColumns(pieces[1:]) // the first has run into the row, and a doubled name is a name too
	return len(slices.Concat(found[textField], found[timeField])) > 0
}
