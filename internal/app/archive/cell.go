package archive

import (
	"encoding/json"
	"slices"
	"strings"
	"unicode"
)

// A cell is one named value of a record: a column of a row, or a member of a JSON object.
type cell struct {
	name, value string
	// nested marks a JSON object or array, which value holds as it was written.
	nested bool
}

// nullWords are how databases write "no value" in a table.
var nullWords = []string{"null", "NULL", `\N`, "NaN"}

func (c cell) isBlank() bool {
	return strings.Trim(c.value, "[]{} \t\n") == "" || slices.Contains(nullWords, strings.TrimSpace(c.value))
}

func (c cell) members() []cell {
	if !c.nested {
		return nil
	}
	return split(c.value)
}

// at follows a path of names into nested objects.
func (c cell) at(path ...string) cell {
	for _, name := range path {
		c = cellNamed(c.members(), name)
	}
	return c
}

// values lists the elements of an array.
func (c cell) values() (values []string) {
	for _, element := range c.members() {
		values = append(values, element.value)
	}
	return values
}

// unpacked makes a nested cell of one that has JSON as its text, as a table holds it.
func (c cell) unpacked() cell {
	if value := strings.TrimSpace(c.value); !c.nested && strings.IndexAny(value, "[{") == 0 && json.Valid([]byte(value)) {
		return cell{c.name, value, true}
	}
	return c
}

// cellsOf lists the members of a valid JSON object or array. A name that is given twice is listed
// twice, where a map would keep only the last value. A null is a blank.
func cellsOf(raw []byte) []cell { return split(string(raw)) }

// split cuts at the outermost commas. Through encoding/json's tokens an archive takes three times as long.
func split(valid string) (cells []cell) {
	var name string
	depth, start := 0, 0
	for i := 0; i < len(valid); i++ {
		switch b := valid[i]; {
		case b == '"':
			for i++; valid[i] != '"'; i++ {
				if valid[i] == '\\' {
					i++
				}
			}
		case b == '{' || b == '[':
			if depth++; depth == 1 {
				start = i + 1
			}
		case depth > 1 && (b == '}' || b == ']'):
			depth--
		case depth == 1 && b == ':':
			name, start = unquote(strings.TrimSpace(valid[start:i])), i+1
		case depth == 1 && (b == ',' || b == '}' || b == ']'):
			if value := strings.TrimSpace(valid[start:i]); value != "" {
				cells = append(cells, cell{name, unquote(value), value[0] == '{' || value[0] == '['})
			}
			start = i + 1
		}
	}
	return cells
}

// unquote returns the content of a JSON string, "" for null, and any other value as it is.
func unquote(value string) string {
	switch {
	case value == "null":
		return ""
	case value[0] != '"':
		return value
	case !strings.Contains(value, `\`):
		return value[1 : len(value)-1]
	}
	var content string
	_ = json.Unmarshal([]byte(value), &content) // it is valid
	return content
}

// cellNamed returns the first cell with exactly this name, or a blank one.
func cellNamed(cells []cell, name string) cell {
	if i := slices.IndexFunc(cells, func(c cell) bool { return c.name == name }); i >= 0 {
		return cells[i]
	}
	return cell{}
}

// without removes the cells that a format has read by itself.
func without(cells []cell, names ...string) []cell {
	return slices.DeleteFunc(slices.Clone(cells), func(c cell) bool { return slices.Contains(names, c.name) })
}

// plainName drops the case, spaces and punctuation in which spellings of one name differ.
func plainName(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || unicode.IsPunct(r) {
			return -1
		}
		return unicode.ToLower(r)
	}, name)
}
