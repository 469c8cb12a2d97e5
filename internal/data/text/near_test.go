package text

import (
	"slices"
	"strings"
	"testing"
)

func changesOf(query string) []string {
	slots, near := Slots(query)
	for _, slot := range slots {
		for _, words := range append(slot.Rewordings(), "") {
			near = append(near, slot.With(words))
		}
	}
	return near
}

func TestNearQueries(t *testing.T) {
	for typed, want := range map[string]string{
		"Ferries":            "ferry",
		"ferry":              "ferries",
		"beaches":            "beach",
		"flooded":            "flooding",
		"stopping":           "stop",
		"run":                "running",
		"closing":            "closed",
		"#storms":            "#storm",
		"#storm":             "storm",
		"e-mail":             "email",
		"email":              "e-mail",
		"covid19":            "covid-19",
		"life boat":          "lifeboat",
		`"power cut"`:        "power cut",
		"harbour the lights": "harbour lights",
		"tides -drills NOT tests from:me reply:" + someID: "tide -drills NOT tests from:me reply:" + someID,
	} {
		if got := changesOf(typed); !slices.Contains(got, want) {
			t.Errorf("near %q are %q, want %q among them", typed, got, want)
		}
	}
}

func TestNearQueriesKeepWhatNarrowsASearch(t *testing.T) {
	const filters = " -drills since:2025-01-01 lang:en from:me NOT ( tests )"
	for _, near := range changesOf("storms coming" + filters) {
		if !strings.HasSuffix(near, filters) {
			t.Errorf("%q is near", near)
		}
	}
	for _, typed := range []string{"from:me", "storms OR floods", "", "-"} {
		if got := changesOf(typed); len(got) > 0 {
			t.Errorf("near %q are %q", typed, got)
		}
	}
}

func TestTheLastWordThatIsBeingTyped(t *testing.T) {
	for typed, want := range map[string][2]string{
		"Storm FER":        {"Storm ", "fer"},
		"storm ":           {"storm ", ""},
		"#Throwb":          {"", "#throwb"},
		`storm -"high ti`:  {`storm -"high `, "ti"},
		"(storm OR flo":    {"(storm OR ", "flo"},
		"storm -from:@Ad":  {"storm -from:", "@ad"},
		"storm since:20":   {"storm since:20", ""},
		"ada@exam":         {"ada@exam", ""},
		"https://bbc.co/n": {"https://bbc.co/n", ""},
		"мор":              {"", "мор"},
	} {
		if before, word := CutLastWord(typed); [2]string{before, word} != want {
			t.Errorf("%q is cut into %q and %q", typed, before, word)
		}
	}
}
