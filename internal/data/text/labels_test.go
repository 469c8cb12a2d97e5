package text

import (
	"slices"
	"strings"
	"testing"
)

const someID = "AAZHZnLjUAA0dQ-YvVn8_JRtpFpKFXjab_1af7tFWb0"

func TestLabelsInQueries(t *testing.T) {
	for typed, want := range map[string]string{
		"Storm LANG:pt-BR -has:Image":               "lang:pt-br -has:image storm",
		"storm,lang:en NOT (has:a OR has:b)":        "lang:en -has:a -has:b storm",
		"storm ｌａｎｇ：ｅｎ":                             "lang:en storm",
		"Reply:" + someID:                           "reply:" + someID,
		"(root:" + someID + ") OR to:me":            "(root:" + someID + ") OR (to:me)",
		"to:" + strings.ToUpper(someKey) + " to:me": "to:" + someKey + " to:me",
		"has:image from:me":                         "has:image from:me",
		"quote:AAPL -reply:AA123":                   "quote:aapl -reply:aa123",
		`reply:all root:x:0 "has:image" to:`:        `reply:all root:x:0 "has:image" to:`,
	} {
		if got, err := ParseSearch(typed); err != nil || got.String() != want {
			t.Errorf("%q is read as %q, %v; want %q", typed, got, err, want)
		}
	}
	for typed, want := range map[string]string{
		"lang:en":                           "lang:en only narrows a search",
		"a OR has:image":                    "has:image only narrows a search",
		"-reply:" + someID:                  "only excludes",
		"reply:" + someID[:20]:              "the whole id of a post",
		"to:@ana":                           "64 hex digits",
		"a lang:日本語":                        "ASCII letters",
		strings.Repeat("x", 470) + " to:me": "too long",
		"a has:" + strings.Repeat("x", 36) + " to": "1 to 35",
	} {
		if _, err := ParseSearch(typed); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("ParseSearch(%.100q) = %v, want an error about %q", typed, err, want)
		}
	}
}

func TestWhatLabelsAreFoundBy(t *testing.T) {
	labels := []string{"reply:" + someID, "to:" + strings.ToUpper(someKey), "lang:pt-BR", "has:big-image", "to:" + someKey}
	if terms, _ := LabelTerms(labels); !slices.Equal(terms, []string{"reply:" + someID, "to:" + someKey}) {
		t.Errorf("the shards are %q", terms)
	}
	for query, want := range map[string]bool{
		"reply:" + someID:         true,
		"root:" + someID:          false,
		"reply:AAz" + someID[3:]:  false,
		"to:" + someKey:           true,
		"lang:pt has:BIG-image a": true,
		"lang:pt-br -lang:en a":   true,
		"lang:pt-pt a":            false,
		"has:big a":               false,
		"-lang:pt a":              false,
	} {
		q, err := ParseQuery(query)
		if err != nil {
			t.Fatalf("%q: %v", query, err)
		}
		if matches, _ := q.WeighLabels(labels, ""); matches != want {
			t.Errorf("%q: want a match: %t", query, want)
		}
	}
}

func TestBadLabelsAreRefused(t *testing.T) {
	for want, labels := range map[string][]string{
		"is empty":    nil,
		"is no label": {"colour:red"},
		`"" is no`:    {""},
		"whole id":    {"reply:" + someID + "\n"},
		"hex digits":  {"to:me"},
		"ASCII":       {"has:image lang:en"},
		"at most 16":  slices.Repeat([]string{"lang:en"}, MaxLabels+1),
	} {
		if err := CheckLabelled("", labels); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v, want an error about %q", labels, err, want)
		}
	}
}
