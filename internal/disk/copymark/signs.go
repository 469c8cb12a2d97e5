package copymark

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// signs are further facts about a folder, by name, that a restore may change though it leaves the mark's file.
// Not every system shows each, nor to every user, so one counts only if it is known both times.
type signs map[string]string

// String gives each a line, to follow a mark's description.
func (s signs) String() (lines string) {
	for _, name := range slices.Sorted(maps.Keys(s)) {
		lines += fmt.Sprint("\n", name, " ", s[name])
	}
	return lines
}

func (s signs) contradict(lines string) bool {
	return slices.ContainsFunc(strings.Split(lines, "\n"), func(line string) bool {
		name, was, _ := strings.Cut(line, " ")
		is, known := s[name]
		return known && is != was
	})
}
