package text

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func expectTheSameTermsInModule(t *testing.T, posts []string) {
	t.Helper()
	theirs := inModule[string, []string](t, posts, `
		import { termsOf } from "../../../js/terms.mjs";
		const f = (text) => termsOf(text, []);`)
	for i, post := range posts {
		if ours := Terms(post); !slices.Equal(ours, theirs[i]) {
			t.Errorf("%q has the terms %q, and in the module %q", post, ours, theirs[i])
		}
	}
}

// The module signs an edit only if its retraction names those.
func TestTheJavaScriptModuleGivesAPostTheTermsThatAPeerDoes(t *testing.T) {
	posts := []string{strings.Repeat("é", 59) + "地" + strings.Repeat("й", 70), "#" + strings.Repeat("地", 50)}
	for _, c := range matchCases {
		posts = append(posts, c.post)
	}
	for _, c := range kindCases {
		posts = slices.Concat(posts, c.finds, c.misses)
	}
	r := rand.New(rand.NewPCG(1, 2))
	soup := strings.Split("storm|Don't|web3|1|200|000|#|#|@|$|.|,|'|_|:|/|-|+|·|・|~| | | | | |"+
		"\u00a0|\u200b|\u200d|\u0301|™|＃|é|ß|"+
		"🌧|🇫🇷|雨|カ|メ|ー|ｶ|지|น้ำ|وبال|مدرسة|ש\"ל|भू|Й|https://|example.org", "|")
	for range 20_000 {
		var post strings.Builder
		for range 1 + r.IntN(12) {
			post.WriteString(soup[r.IntN(len(soup))])
		}
		posts = append(posts, post.String())
	}
	expectTheSameTermsInModule(t, posts)
}
