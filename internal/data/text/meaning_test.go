package text

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// A formula is a query as it is typed, and what it means, worked out without the parser.
type formula struct {
	typed string
	holds func(words []string, author byte) bool
}

var (
	fewWords   = []string{"storm", "drill", "power", "cut"}
	fewAuthors = []byte{1, 2, 3}
)

func randomAuthors(r *rand.Rand) formula {
	authors := []byte{fewAuthors[r.IntN(3)], fewAuthors[r.IntN(3)]}[:1+r.IntN(2)]
	var parts []string
	for _, author := range authors {
		parts = append(parts, fmt.Sprintf("from:%x", [32]byte{author}))
	}
	typed := "(" + strings.Join(parts, []string{" ", " OR "}[r.IntN(2)]) + ")"
	return formula{typed, func(_ []string, author byte) bool { return slices.Contains(authors, author) }}
}

func randomFormula(r *rand.Rand, depth int) formula {
	kind := r.IntN(8)
	if depth == 0 {
		kind %= 3
	}
	switch word, next := fewWords[r.IntN(4)], fewWords[r.IntN(4)]; kind {
	case 0:
		return formula{word, func(words []string, _ byte) bool { return slices.Contains(words, word) }}
	case 1:
		phrase := word + " " + next
		return formula{`"` + phrase + `"`, func(words []string, _ byte) bool { return strings.Contains(strings.Join(words, " "), phrase) }}
	case 2:
		return randomAuthors(r)
	}
	a, b := randomFormula(r, depth-1), randomFormula(r, depth-1)
	switch kind {
	case 3:
		typed := "(" + []string{"-", "NOT "}[r.IntN(2)] + a.typed + ")"
		return formula{typed, func(words []string, author byte) bool { return !a.holds(words, author) }}
	case 4:
		typed := "(" + a.typed + " OR " + b.typed + ")"
		return formula{typed, func(words []string, author byte) bool { return a.holds(words, author) || b.holds(words, author) }}
	}
	typed := "(" + a.typed + []string{" ", " AND "}[r.IntN(2)] + b.typed + ")"
	return formula{typed, func(words []string, author byte) bool { return a.holds(words, author) && b.holds(words, author) }}
}

func finds(search Search, post string, author byte) bool {
	return slices.ContainsFunc(search, func(a Alternative) bool {
		for _, authors := range a.Authors {
			if !slices.Contains(authors.Keys, [32]byte{author}) {
				return false
			}
		}
		labelled, _ := a.WeighLabels(nil, post)
		return !slices.Contains(a.Except.Keys, [32]byte{author}) && labelled && a.Match(post)
	})
}

func TestRandomQueriesMeanWhatTheySay(t *testing.T) {
	r, accepted := rand.New(rand.NewPCG(1, 2)), 0
	for range 3000 {
		f := randomFormula(r, 3)
		search, err := ParseSearch(f.typed)
		if err != nil {
			continue
		}
		accepted++
		if wrapped, err := ParseSearch("(" + f.typed + ")"); err != nil || wrapped.String() != search.String() {
			t.Fatalf("%s is read as %s, but in parentheses as %s, %v", f.typed, search, wrapped, err)
		}
		readings := []Search{search}
		// The canonical form repeats what alternatives share, so it can be too long.
		if canonical, err := ParseSearch(search.String()); err == nil {
			readings = append(readings, canonical)
		} else if len(search.String()) <= MaxQueryBytes {
			t.Fatalf("the canonical form %s is refused: %v", search, err)
		}
		for range 30 {
			words := make([]string, r.IntN(5))
			for i := range words {
				words[i] = fewWords[r.IntN(4)]
			}
			author := fewAuthors[r.IntN(3)]
			for _, reading := range readings {
				if got := finds(reading, strings.Join(words, " "), author); got != f.holds(words, author) {
					t.Fatalf("%s is read as %s, which gives %v for %q by %d", f.typed, reading, got, words, author)
				}
			}
		}
	}
	if accepted < 2000 {
		t.Errorf("only %d queries were accepted", accepted)
	}
}

func TestGroups(t *testing.T) {
	for typed, want := range map[string]string{
		"storm (-drill)":                           "storm -drill",
		"storm (from:@ana)":                        "storm from:@ana",
		`("power cut") from:me`:                    `"power cut" from:me`,
		"(since:2020-01-01 storm)":                 "storm since:2020-01-01T00:00:00Z",
		`+"power cut" +from:me`:                    `"power cut" from:me`,
		`the,"power cut",-drill,-test,from:me`:     `the "power cut" -drill -test from:me`,
		`"storm real"OR"storm test" NOT"drill"`:    `("storm real" -"drill") OR ("storm test" -"drill")`,
		"1,200 example.org/@1,-a":                  "1,200 example.org/@1,-a",
		"music NOT (rock & roll)":                  "(music -rock) OR (music -roll)",
		"storm -(&) () AND !":                      "storm",
		"(storm)OR(flood)NOT(drill)":               "(storm OR flood) -drill",
		"(from:me) AND OR wildfire":                "or wildfire from:me",
		`include: "include:a|b"`:                   `include: "include:a|b"`,
		"(.NET)":                                   ".net",
		"(s)he OR (re)start":                       "((s)he) OR ((re)start)",
		"sad :( storm :)":                          "sad storm",
		"from:ana AND (storm OR from:bob)":         "(storm from:@ana) OR (from:@ana AND from:@bob)",
		"storm OR from:bob from:ana from:me":       "(storm from:@ana from:me) OR (from:@ana from:me AND from:@bob)",
		"from:ana OR from:bob storm from:me":       "storm from:@ana from:@bob from:me",
		"(from:a OR from:b) AND (from:b)":          "from:@a from:@b AND from:@b",
		"from:a AND from:a":                        "from:@a",
		"(from:a AND from:b) OR from:c":            "(from:@a AND from:@b) OR (from:@c)",
		`*this* "flo*" 2*3`:                        `*this* "flo*" 2*3`,
		"(" + manyAuthors(MaxAuthors, " ") + ") a": "a " + manyAuthors(MaxAuthors, " "),
	} {
		if got, err := ParseSearch(typed); err != nil || got.String() != want {
			t.Errorf("%.100q is read as %.100q, %v; want %.100q", typed, got, err, want)
		}
	}
}

func TestWhatCannotBeSearchedIsRefused(t *testing.T) {
	for typed, want := range map[string]string{
		"storm include:a|b":                          "no include: operator",
		"storm (site:en)":                            "no site: operator",
		"price £ OR dollars":                         "on one side of an OR",
		"storm (drill OR ())":                        "on one side of an OR",
		"flo*":                                       "add a whole word",
		"storm OR dri*":                              "add a whole word",
		"storm -⁀from:" + someKey:                    "cannot be read",
		`storm -⁀"foo storm`:                         "cannot be read",
		"storm\u200bfrom:" + someKey:                 "cannot be read",
		"a OR b " + strings.Repeat("from:me ", 9000): "too many authors",
		strings.Repeat("(from:a)", 1000):             "too long",
	} {
		if _, err := ParseSearch(typed); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("ParseSearch(%.100q) = %v, want an error about %q", typed, err, want)
		}
	}
}
