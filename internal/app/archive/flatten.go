package archive

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"
)

// A table has no nested values. It holds them as JSON in a cell, or in columns such as "user.protected" and "tags/0/1".

var nestedName = regexp.MustCompile(`^([\w$]+)[./]([\w$][\w$./]{0,200})$`)

// unflatten gives a record the shape that it has in JSON.
func unflatten(cells []cell) []cell {
	whole := make([]cell, 0, len(cells))
	var parents []string
	children := map[string][]cell{}
	for _, c := range cells {
		if strings.ContainsAny(c.name, "./") && !isFieldName(c.name) && understoodAs(c.name) == unknown { // not "Date/Time" or "local.only"
			if parts := nestedName.FindStringSubmatch(c.name); parts != nil {
				if children[parts[1]] == nil {
					parents = append(parents, parts[1])
				}
				children[parts[1]] = append(children[parts[1]], cell{parts[2], c.value, c.nested})
				continue
			}
		}
		if unpacked := c.unpacked(); unpacked.nested && !isProse(c.name) {
			c = unpacked
		}
		if number, found := strings.CutSuffix(c.value, ".0"); found && isDigits(number) && !isProse(c.name) { // a column with gaps is saved as fractions
			c.value = number
		}
		whole = append(whole, c)
	}
	whole = slices.DeleteFunc(whole, func(c cell) bool { return c.value == "" && children[c.name] != nil })
	for _, parent := range parents {
		whole = append(whole, objectOf(parent, unflatten(children[parent])))
	}
	return whole
}

func isDigits(s string) bool { return s != "" && strings.Trim(s, "0123456789") == "" }

// isProse reports whether a field holds what the author typed, which may look like JSON.
func isProse(name string) bool {
	return slices.Contains(fieldNames[textField], plainName(name)) || slices.Contains(fieldNames[warningField], plainName(name))
}

// objectOf joins the members that are not blank, since a table has the columns of every row.
func objectOf(name string, members []cell) cell {
	var pairs []string
	for _, c := range members {
		if c.isBlank() {
			continue
		}
		if !c.nested {
			c.value = quote(c.value)
		}
		pairs = append(pairs, quote(c.name)+":"+c.value)
	}
	if len(pairs) == 0 {
		return cell{name: name}
	}
	return cell{name, "{" + strings.Join(pairs, ",") + "}", true}
}

func quote(s string) string {
	quoted, _ := json.Marshal(s) // a string always can be
	return string(quoted)
}
