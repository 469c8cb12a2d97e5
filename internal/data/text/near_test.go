package text

import (
	"slices"
	"strings"
	"testing"
)

func TestNearQueries(t *testing.T) {
	counts := map[string]int{"the": 90, "harbour": 3, "well": 5, "known": 2}
	for typed, want := range map[string]string{
		"Ferries":                          "ferry",
		"ferry":                            "ferries",
		"beaches":                          "beach",
		"flooded":                          "flooding",
		"stopping":                         "stop",
		"run":                              "running",
		"closing":                          "closed",
		"#storms":                          "#storm",
		"#storm":                           "storm",
		"e-mail":                           "email",
		"email":                            "e-mail",
		"covid19":                          "covid-19",
		"wellknown":                        "well-known",
		"life boat":                        "lifeboat",
		`"power cut"`:                      "power cut",
		"harbour the lights":               "harbour lights",
		"tides of naples florida low ebbs": "tides naples florida low ebbs",
		"tides -drills NOT tests from:me reply:" + someID: "tide -drills NOT tests from:me reply:" + someID,
	} {
		got := Near(typed, func(term string) int { return counts[term] })
		if !slices.Contains(got, want) || len(got) > MaxNear {
			t.Errorf("near %q are %q, want %q among them", typed, got, want)
		}
	}
}

func TestNearQueriesKeepWhatNarrowsASearch(t *testing.T) {
	const filters = " -drills since:2025-01-01 lang:en from:me NOT ( tests )"
	for _, near := range Near("storms coming"+filters, func(string) int { return 0 }) {
		if !strings.HasSuffix(near, filters) {
			t.Errorf("%q is near", near)
		}
	}
	for _, typed := range []string{"from:me", "storms OR floods", "地震", "", "-"} {
		if got := Near(typed, func(string) int { return 1 }); len(got) > 0 {
			t.Errorf("near %q are %q", typed, got)
		}
	}
}
