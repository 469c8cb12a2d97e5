// scripts/lab-runtime adds this file to package context, for package virtual.

package context

import (
	"cmp"
	"maps"
	"slices"
)

// labInOrder lists a context's children oldest first. The order of their map follows from their addresses, which no seed decides.
func labInOrder(children map[canceler]int) []canceler {
	if len(children) == 0 {
		return nil
	}
	return slices.SortedFunc(maps.Keys(children), func(a, b canceler) int { return cmp.Compare(children[a], children[b]) })
}
