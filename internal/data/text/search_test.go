package text

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

func manyAuthors(n int, joint string) string {
	keys := make([]string, n)
	for i := range keys {
		keys[i] = fmt.Sprintf("from:%064x", i)
	}
	return strings.Join(keys, joint)
}

func TestOperators(t *testing.T) {
	for typed, want := range map[string]string{
		"Flood OR earthquake":                    "(flood) OR (earthquake)",
		"japan flood OR quake -drill":            "japan (flood OR quake) -drill",
		`(power cut) OR “black out`:              `(power cut) OR ("black out")`,
		"（a OR b）(c OR(d))":                      "(a OR b) (c OR d)",
		"(#a OR b) (c OR #d)":                    "(#a c) OR (#a #d) OR (b c) OR (b #d)",
		"(f(x) OR g":                             "(f(x)) OR (g)",
		"a OR a":                                 "a",
		"cats AND dogs":                          "cats dogs",
		`jaguar NOT car NOT "for sale"`:          `jaguar -car -"for sale"`,
		"a AND NOT (b OR c) NOT -d":              "a -b -c d",
		"a -(b c)":                               "(a -b) OR (a -c)",
		"this or that and not":                   "this or that and not",
		`"this OR that"`:                         `"this or that"`,
		"portland OR":                            "portland or",
		"AND":                                    "and",
		"(why NOT) OR x":                         "(why not) OR (x)",
		"(s)he f(x)":                             "(s)he f(x)",
		"a before:2024-03-01 AFTER:2024-02-01":   "a since:2024-02-01T00:00:00Z until:2024-03-01T00:00:00Z",
		`re:invent 10:30 is: "lang:en"`:          `re:invent 10:30 is: "lang:en"`,
		"a -From:Ana NOT (from:me OR b) from:li": "a -b -from:@ana -from:me from:@li",
		"from:me":                                "from:me",
		"From:@Ana a from:li from:ana":           "a from:@ana from:@li",
		"a from:@me OR from:me":                  "a from:@me from:me",
		"from:ana OR a":                          "(from:@ana) OR (a)",
		"a OR b from:ana from:li":                "(a OR b) from:@ana from:@li",
		manyAuthors(MaxAuthors, " OR ") + " a":   "a " + manyAuthors(MaxAuthors, " "),
	} {
		if got, err := ParseSearch(typed); err != nil || got.String() != want {
			t.Errorf("%.100q is read as %.100q, %v; want %.100q", typed, got, err, want)
		}
	}
}

func TestSearchErrors(t *testing.T) {
	for typed, want := range map[string]string{
		"":                       "nothing to search for",
		"flood site:en":          "no site: operator",
		"flood OR (a -IS:reply)": "no is: operator",
		"NOT flood":              "only excludes",
		"a OR NOT b":             "on one side of an OR, the query only excludes",
		"a NOT since:2025-01-01": "since: cannot be excluded",
		"-from:me":               "nothing to search for",
		"a" + strings.Repeat(" -from:me", MaxExcludedAuthors+1): "-from: takes at most",
		"a before:soon":                      "before: needs a date",
		"from:":                              "from: needs me",
		"from:" + someKey[1:]:                "64 hex digits",
		"a\xff":                              "not valid UTF-8",
		strings.Repeat("(a OR #b) ", 5):      "too many ways",
		manyAuthors(MaxAuthors+1, " "):       "too many authors",
		strings.Repeat("(", 50_000) + " OR ": "too long",
	} {
		if _, err := ParseSearch(typed); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("ParseSearch(%.100q) = %v, want an error about %q", typed, err, want)
		}
	}
}

// joiningSign finds a comma or plus that is not just a part of a word or its end.
var joiningSign = regexp.MustCompile(`(^|[^\pL\pN])[+,]|,[^\pL\pN ]|,\pL+:`)

// A query without operators, parentheses or joining signs means what it did, and every alternative is a query that replicas read alike.
func FuzzSearch(f *testing.F) {
	for _, seed := range []string{`a -"b c" since:2024-01-01 from:` + someKey, "(a OR -(b c)) d from:me", "--a (b) -", "salt, pepper,oil a+b", "ﷺ ¨x \u200e-a"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, typed string) {
		search, err := ParseSearch(typed)
		if err != nil {
			return
		}
		for _, a := range search {
			query := a.Query
			if a.HasAuthors() {
				query = query.By([32]byte{})
			}
			if again, err := ParseQuery(query.String()); err != nil || again.String() != query.String() {
				t.Fatalf("%q has the alternative %q, which replicas read as %v, %v", typed, query, again, err)
			}
		}
		folded := string(fold(nil, typed))
		grouped := strings.Contains(typed, "OR") || strings.Contains(typed, "AND") || strings.Contains(typed, "NOT") ||
			strings.Contains(folded, "(") || joiningSign.MatchString(folded)
		if query, err := ParseQuery(typed); err == nil && !grouped && query.String() != search.String() {
			t.Fatalf("%q was %q, and is %q", typed, query, search)
		}
	})
}

func TestAuthorsCountOnceHoweverManyAlternativesShareThem(t *testing.T) {
	words := "#" + strings.Join(strings.Split("abcdefghijklmnop", ""), " OR #")
	search, err := ParseSearch("(" + manyAuthors(MaxAuthors, " ") + " from:@ana from:@bob) AND (" + words + ")")
	if err != nil || len(search) != MaxAlternatives {
		t.Errorf("%d alternatives: %v", len(search), err)
	}
}
