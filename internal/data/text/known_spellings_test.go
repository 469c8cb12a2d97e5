package text

import (
	"fmt"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// The pairs are model-labelled.
func TestKnownBugSomeSpellingsMissEachOther(t *testing.T) {
	for query, post := range map[string]string{
		"時時":         "時々雨が降る",
		"霞ケ関":        "霞ヶ関で会う",
		"ニューヨークタイムズ": "ニューヨーク・タイムズを読んだ",
		"서울지하철":      "서울 지하철 파업이 끝났다",
		"長崎":         "⻑崎に行く",
		"וואסער":     "דאָס װאַסער איז קאַלט",
	} {
		t.Run(query, func(t *testing.T) { expectMiss(t, query, post) })
	}
}

func TestKnownBugALooseSearchLeavesJoinedWordsExact(t *testing.T) {
	expectMiss(t, Loosen("storm OR ferry,cancel", ""), "ferries cancelled")
	expectMiss(t, Loosen("check-in", ""), "check-ins")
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
