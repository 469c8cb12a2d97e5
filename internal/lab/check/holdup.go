package check

import (
	"fmt"
	"slices"
	"strings"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// maxShortTerms is the most shards that are blamed for a post. With more, the fault is hardly theirs.
const maxShortTerms = 3

// holdUp says why a post was not saved by its first reply, and which terms it was waiting for.
func holdUp(publish *history.Publish) (cause string, terms []string) {
	obstacles := publish.Receipt.Obstacles
	switch {
	case publish.Err != "":
		return "no reply", nil
	case publish.Receipt.State != history.Pending:
		return "", nil
	case publish.Receipt.Held != "":
		return fmt.Sprintf("held by its peer: %q", publish.Receipt.Held), nil
	case len(obstacles) == 0:
		return "no obstacle", nil
	}
	var kinds []string
	for _, o := range obstacles {
		if kinds = append(kinds, o.At+": "+o.Cause); o.Term != "" {
			terms = append(terms, o.Term)
		}
	}
	slices.Sort(kinds)
	if len(obstacles) > maxShortTerms {
		return "many shards, mostly " + commonest(kinds), nil
	}
	return strings.Join(slices.Compact(kinds), ", "), terms
}

func commonest(items []string) (most string) {
	counts := map[string]int{}
	for _, item := range items {
		if counts[item]++; counts[item] > counts[most] {
			most = item
		}
	}
	return most
}
