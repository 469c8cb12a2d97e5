package text

import (
	"fmt"
	"strings"
	"unicode"
)

// PrintableJSON escapes the controls in one line of JSON that could steer a terminal or reorder the line.
// The line means the same.
func PrintableJSON(line string) string {
	var safe strings.Builder
	for _, r := range line {
		if unicode.In(r, unicode.Cc, unicode.Bidi_Control) {
			fmt.Fprintf(&safe, `\u%04x`, r) // none is above U+FFFF
		} else {
			safe.WriteRune(r)
		}
	}
	return safe.String()
}
