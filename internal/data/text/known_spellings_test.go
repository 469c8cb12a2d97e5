package text

import (
	"fmt"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// The pairs are model-labelled.
func TestKnownBugSomeSpellingsMissEachOther(t *testing.T) {
	for query, post := range map[string]string{
		"ニューヨークタイムズ": "ニューヨーク・タイムズを読んだ",
		"長崎":         "⻑崎に行く",
	} {
		t.Run(query, func(t *testing.T) { expectMiss(t, query, post) })
	}
}

func expectMiss(t *testing.T, query, post string) {
	t.Helper()
	search, err := ParseSearch(query)
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, func() error {
		if !finds(search, post, 1) {
			return fmt.Errorf("%q misses %q", query, post)
		}
		return nil
	})
}
