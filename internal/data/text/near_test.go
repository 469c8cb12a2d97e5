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
		"Ferries":                 "ferry",
		"ferry":                   "ferries",
		"beaches":                 "beach",
		"flooded":                 "flooding",
		"stopping":                "stop",
		"run":                     "running",
		"closing":                 "closed",
		"#storms":                 "#storm",
		"#storm":                  "storm",
		"e-mail":                  "email",
		"email":                   "e-mail",
		"covid19":                 "covid-19",
		"kelp NOT (a OR b) tides": "kelp NOT ( a OR b ) tide",
		"life boat":               "lifeboat",
		`"power cut"`:             "power cut",
		"harbour the lights":      "harbour lights",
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
		"panne l'élec":     {"panne l'", "elec"},
		"it's":             {"it's", ""},
		"ada@exam":         {"ada@exam", ""},
		"https://bbc.co/n": {"https://bbc.co/n", ""},
		"台風\u3000#地震":      {"台風\u3000", "#地震"},
		"storm\u00a0“fer":  {"storm\u00a0“", "fer"},
		"мор":              {"", "мор"},
	} {
		if before, word := CutLastWord(typed); [2]string{before, word} != want {
			t.Errorf("%q is cut into %q and %q", typed, before, word)
		}
	}
}

func TestAWordIsLeftOutWithTheANDThatOnlyItNeeded(t *testing.T) {
	for typed, want := range map[string]string{
		"from:following AND harvset":      "from:following",
		"harvset AND kelp":                "kelp",
		"from:@ana AND harvset AND kelp":  "from:@ana AND kelp",
		"from:@ana AND harvset from:@bob": "from:@ana AND from:@bob",
		"from:me (harvset AND kelp)":      "from:me ( kelp )",
	} {
		if slots, _ := Slots(typed); slots[0].With("") != want {
			t.Errorf("%q became %q", typed, slots[0].With(""))
		}
	}
}

func TestWhatStandsBeforeAWordIsFinished(t *testing.T) {
	for before, want := range map[string]string{
		`regatta "power `:      `regatta "power "`,
		`regatta "`:            "regatta",
		"regatta NOT ":         "regatta",
		"regatta -":            "regatta",
		"from:following AND (": "from:following",
		"(a OR b)\u3000":       "( a OR b )",
	} {
		if got := Finished(before); got != want {
			t.Errorf("%q became %q", before, got)
		}
	}
}
