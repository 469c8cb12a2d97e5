package text

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/long"
)

// The first release read a post once, and a query by its letters. Its posts are stored under
// the terms of that reading, which TestTermsOfEveryCharacterArePinned holds still.

func firstTerms(post string) []string { return distinct(appendTerms(nil, fold(nil, post), true)) }

func firstMatch(query, post string) bool {
	text := newPattern(string(fold(nil, post)))
	for rest := string(fold(nil, hyphenateLigatures(query))); rest != ""; {
		var c clause
		c, rest = cutClause(rest)
		parts := []pattern{newPattern(c.body)}
		if len(parts[0].tokens) == 0 {
			continue
		}
		if !c.quoted && !c.negated {
			parts = parts[0].split()
		}
		for _, p := range parts {
			if firstIsIn(p, text.reading) == c.negated {
				return false
			}
		}
	}
	return true
}

func firstIsIn(p pattern, post reading) bool {
next:
	for j := 0; j+len(p.tokens) <= len(post.tokens); j++ {
		for i, want := range p.tokens {
			got := post.tokens[j+i]
			if p.word(i) != post.word(j+i) || want.tagEnd > 0 && !bytes.Equal(want.tagIn(p.folded), got.tagIn(post.folded)) ||
				i > 0 && !p.allowsGap(i, post.gap(j+i)) {
				continue next
			}
		}
		return true
	}
	return false
}

// The one exception is meant: "$cat", "c++", "@ana" and "a.org" no longer find what only looks like
// them. Such a query must still find every post that holds it as a word of its own.
func TestStoredPostsStayFindable(t *testing.T) {
	long.Test(t)
	pieces := strings.Fields("a c don t s im it we ll www org js https 1 20 200 ال و ب مطر ة ه ى خانه ﷺ ½ ね こ ネ コ ー 猫 👍 " +
		"' ' . . , - @ # $ + / :// ?utm_x= \u200c \u064e")
	random := rand.New(rand.NewPCG(3, 4))
	word := func() (parts []string) {
		for range 1 + random.IntN(5) {
			parts = append(parts, pieces[random.IntN(len(pieces))])
		}
		return parts
	}
	found := 0
	for range 40000 {
		all := slices.Concat(word(), []string{" "}, word(), []string{" "}, word())
		post, from := strings.Join(all, ""), random.IntN(len(all))
		typed := strings.Join(all[from:from+1+random.IntN(len(all)-from)], "")
		query := []string{typed, `"` + typed + `"`, typed + " -" + strings.Join(word(), "")}[random.IntN(3)]
		stored, terms := firstTerms(post), Terms(post)
		if !slices.Equal(stored, terms[:len(stored)]) {
			t.Fatalf("%+q had the terms %q, and has %q", post, stored, terms)
		}
		matches := checkRules(t, post, query)
		q, err := ParseQuery(query)
		if err != nil || !firstMatch(query, post) {
			continue
		}
		narrowed := slices.ContainsFunc(q.required, func(p pattern) bool {
			return slices.ContainsFunc(p.tokens, func(t token) bool { return t.edges != 0 })
		})
		if narrowed && !strings.Contains(" "+post+" ", " "+strings.TrimSpace(typed)+" ") {
			continue
		}
		if found++; !matches || !reaches(q, stored) {
			t.Fatalf("%+q found %+q, and no longer does (matches: %v)", query, post, matches)
		}
	}
	if found < 15000 {
		t.Errorf("only %d cases matched, too few to test the rule", found)
	}
}
