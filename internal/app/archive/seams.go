package archive

import (
	"bufio"
	"cmp"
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

// repeatedIn returns the columns that row names, if it is a header. A post has a time in it, or is all that its
// table has. Names without that of a time may as well be a post such as "post,public", and either guess could
// publish private rows.
func (h header) repeatedIn(row []string) (found columns, isHeader bool, err error) {
	holds := func(f field, t traits) bool {
		return slices.ContainsFunc(h.columns[f], func(at int) bool { return at < len(row) && t.in(row[at]) })
	}
	found, err = findColumns(row)
	switch {
	case holds(timeField, numberTrait|timeTrait), len(h.names) == 1 && filledWidth(row) == 1:
		return found, false, nil
	case !namesText(row, found) && h.misplacesAudience(row):
		return found, false, errJoinedUndated
	case !namesText(row, found):
		return found, false, nil
	case err == nil && (len(found[timeField]) > 0 || slices.Equal(row[:filledWidth(row)], h.names)):
		return found, true, nil
	case slices.ContainsFunc(row, numberTrait.in), !holds(textField, nameTrait): // a type often says "post"
		return found, false, nil
	}
	return found, false, errJoinedUndated
}

// misplacesAudience reports whether a row may be a header with an unknown name for the text: it has no time, and names
// a column that says who could read a post. In many columns, a word such as "private" may as well be a value.
func (h header) misplacesAudience(row []string) bool {
	for at, value := range row[:min(len(row), len(h.names))] {
		holds := func(f field) bool { return slices.Contains(h.columns[f], at) }
		if holds(textField) || holds(warningField) || !understoodAs(value).tellsAudience() {
			continue
		}
		column := understoodAs(h.names[at])
		takesNoWords := holds(originField) || holds(timeField) || column.tellsAudience() && column != namesLevel
		if takesNoWords || !flagTrait.in(strings.TrimSpace(value)) && understoodAs(value) != marksListed {
			return !slices.ContainsFunc(row, timeTrait.in)
		}
	}
	return false
}

// possibleNames finds the cells that passed for values, but may have named their column in the header of another file.
type possibleNames struct {
	names []possibleName
	// values has the line in which each first stood in its column.
	values map[columnValue]int
}

type columnValue struct {
	column int
	plain  string
}

type possibleName struct {
	columnValue
	meaning meaning
	line    int
	// isHeard says that its column names an audience, and so judges every value but a blank.
	isHeard bool
}

// nameShape is that of a column's name, such as "caption" or "Post Text".
var nameShape = regexp.MustCompile(`^\s*\pL[\pL\d_./-]*( [\pL\d_()-]+){0,2}\s*$`)

// note takes in a row that is read as a post.
func (p *possibleNames) note(h header, row []string, line int) {
	isNoName := func(value string) bool { return value != "" && !nameShape.MatchString(value) }
	mayBeNames := !slices.ContainsFunc(row, isNoName)
	for at, value := range row[:min(len(row), len(h.names))] {
		if slices.Contains(h.columns[textField], at) || isNoName(value) {
			continue
		}
		v := columnValue{at, plainName(value)}
		_, met := p.values[v]
		if !met && len(p.values) < maxMeanings {
			p.values[v] = line
		}
		isNoted := slices.ContainsFunc(p.names, func(name possibleName) bool { return name.columnValue == v })
		if mayBeNames && !isNoted {
			if m := understoodAs(value); m.tellsAudience() {
				name := possibleName{v, m, line, understoodAs(h.names[at]) == namesLevel}
				p.names, p.values[v] = append(p.names, name), cmp.Or(p.values[v], line)
			}
		}
	}
}

// hiding returns the first line by whose names a row might not be public, or 0.
func (p *possibleNames) hiding(row []string) int {
	for _, name := range p.names {
		if name.column >= len(row) {
			continue
		}
		c := cell{value: row[name.column]}
		v := columnValue{name.column, plainName(c.value)}
		if c.isBlank() && name.meaning.hides(c) {
			return name.line
		}
		// A word that has been a value before is taken for a name only if a flag follows.
		if name.isHeard || p.values[name.columnValue] < name.line && !isYes(v.plain) && !isNo(v.plain) {
			continue
		}
		first, met := p.values[v]
		isUsual := met && (first < name.line || first == name.line && !slices.Contains(privateWords, v.plain))
		if name.meaning.hides(c) || !name.meaning.shows(c) && !isUsual {
			return name.line
		}
	}
	return 0
}

// swallowsRow reports whether a row's quoted field holds the end of one row and the start of another. Files
// that quote nothing give such a field when one text starts with a quote and a later one ends with one.
func (h header) swallowsRow(row []string, at int) bool {
	value, separator := row[at], string(h.separator)
	if !strings.Contains(value, "\n") || !strings.Contains(value, separator) {
		return false
	}
	// The first and last pieces are text. Prose has commas too, so a piece between them must look like a cell.
	pieces := strings.Split(strings.ReplaceAll(value, "\n", separator), separator)
	if separator == "\t" || slices.ContainsFunc(pieces[1:len(pieces)-1], (timeTrait|flagTrait).in) {
		return true
	}
	lines := strings.Split(value, "\n")
	for i := range lines[1:] {
		end, start := strings.Split(lines[i], separator), strings.Split(lines[i+1], separator)
		if after := h.names[at+1:]; len(end) > len(after) && len(start) > at &&
			(hasMark(after, end[len(end)-len(after):]) || hasMark(h.names[:at], start)) {
			return true
		}
	}
	return false
}

// hasMark reports whether a mark stands in a column that could hold a flag.
func hasMark(names, cells []string) bool {
	for i, name := range names {
		counts := meaningOf(name) == harmless || slices.Contains(fieldNames[originField], plainName(name))
		if markTrait.in(cells[i]) && (!counts || !numberTrait.in(cells[i])) {
			return true
		}
	}
	return false
}

// endsInHeader reports whether a line that is no row has two names of columns. Prose between commas may have one.
func endsInHeader(line string, separator rune) bool {
	names, runIn := 0, 0
	for piece := range strings.SplitSeq(line, string(separator)) {
		ends := func(name string) bool { return strings.HasSuffix(plainName(piece), name) }
		switch {
		case nameTrait.in(piece):
			names++
		case slices.ContainsFunc(slices.Concat(fieldNames[textField], fieldNames[timeField]), ends): // the first has run into the row's last cell
			runIn = 1
		}
	}
	return names+runIn >= 2
}
