package run

import (
	"slices"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/history"
)

func TestAStormWithOperatorsKeepsThePromises(t *testing.T) {
	t.Parallel()
	r := mustPass(t, small(t, "storm", "data=10", "load=10", "either=25%", "among=25%", "authors-alone=10%", "followed=20"))
	for kind, is := range map[string]func(query string) bool{
		"either word":         func(q string) bool { return strings.Contains(q, " OR ") },
		"words among authors": func(q string) bool { return strings.Count(q, "from:") > 1 && !strings.HasPrefix(q, "from:") },
		"authors alone":       func(q string) bool { return strings.Count(q, "from:") > 1 && strings.HasPrefix(q, "from:") },
	} {
		if !slices.ContainsFunc(r.Searches, func(s history.Search) bool { return is(s.Query) && len(s.Answer.Results) > 0 }) {
			t.Errorf("no search for %s had a result to check", kind)
		}
	}
}
