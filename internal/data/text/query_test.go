package text

import (
	"fmt"
	"strings"
	"testing"
)

var someKey = strings.Repeat("0a", 32)

func TestQueryTerms(t *testing.T) {
	for query, want := range map[string]string{
		"Café #Storm -rain storm": "cafe #storm storm",
		`"very very cold"`:        "very cold",
		"@ana example.org":        "ana example org",
		"#台風 地震":                  "#台風 地 震",
		"ラーメン屋":                   "屋 [[ラー メン] [ら ー め ん]]",
		"dont 1200":               "[[dont] [don't]] [[1200] [1,200] [1.200]]",
		"https://www.a.org":       "a org",
		"一二三四五六七八九十 雪":            "一 二 三 四 五 六 七 八 雪",
		"from:" + someKey:         "",
		"-spam from:" + someKey:   "",
		`"from:ana" to:li`:        "from ana to li",
	} {
		q := mustParse(t, query)
		terms := q.Terms()
		for _, spellings := range q.Choices() {
			terms = append(terms, fmt.Sprint(spellings))
		}
		if got := strings.Join(terms, " "); got != want {
			t.Errorf("terms of %q are %q, want %q", query, got, want)
		}
	}
}

func TestQueryString(t *testing.T) {
	for query, want := range map[string]string{
		"  Storm\u3000STORM & -“ Power  Cut ”":               `storm -"power cut"`,
		"SINCE:2024-02-29 a":                                 "a since:2024-02-29T00:00:00Z",
		"a until:2024-03-01T01:30:00.25+02:00":               "a until:2024-02-29T23:30:00.25Z",
		"a since:2024-01-01 since:2023-01-01":                "a since:2024-01-01T00:00:00Z",
		"a until:2023-01-01 until:2024-01-01":                "a until:2023-01-01T00:00:00Z",
		"from:" + strings.ToUpper(someKey) + " ＃Ice - -\"\"": "#ice from:" + someKey,
	} {
		if got := mustParse(t, query).String(); got != want {
			t.Errorf("%q is written %q, want %q", query, got, want)
		}
	}
}

func TestQueryErrors(t *testing.T) {
	var manyWords strings.Builder
	for i := range MaxQueryTerms + 1 {
		fmt.Fprintf(&manyWords, "w%d ", i)
	}
	for query, want := range map[string]string{
		"":                                   "nothing to search for",
		`?! # ""`:                            "nothing to search for",
		"since:2024-01-01":                   "nothing to search for",
		"-rain -snow":                        "only excludes",
		"a since:yesterday":                  "needs a date",
		"a until:2023-02-29":                 "needs a date",
		"a until:0001-01-01":                 "needs a date",
		"a since:":                           "needs a date",
		"from:ana":                           "64 hex digits",
		"from:0a0a":                          "64 hex digits",
		"a -since:2025-01-01":                "cannot be excluded",
		"a\xff":                              "not valid UTF-8",
		manyWords.String():                   "too many words",
		strings.Repeat("a", MaxQueryBytes+1): "too long",
		strings.Repeat("㌖", 100):             "too long", // once folded
		"from:" + someKey + " from:" + strings.Repeat("0b", 32): "only one author",
	} {
		if _, err := ParseQuery(query); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("ParseQuery(%q) = %v, want an error about %q", query, err, want)
		}
	}
}
