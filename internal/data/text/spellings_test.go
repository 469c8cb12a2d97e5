package text

import "testing"

func searchFinds(t *testing.T, query, post string) bool {
	t.Helper()
	search, err := ParseSearch(query)
	if err != nil {
		t.Fatal(err)
	}
	return finds(search, post, 1)
}

func TestAWordWithAJoinerIsExcluded(t *testing.T) {
	for _, word := range []string{"അവന്\u200d", "হঠাত্\u200d"} {
		if searchFinds(t, "ferry -"+word, "ferry "+word) {
			t.Errorf("a post with the excluded %q is found", word)
		}
	}
}

func TestAWordWithBothFormsOfAChilluFindsItself(t *testing.T) {
	for _, word := range []string{"വര്\u200dഷത്തിൽ", "#സര്\u200dക്കാർ"} {
		if !searchFinds(t, word, word) {
			t.Errorf("%q does not find its own post", word)
		}
	}
}

func TestALinksSpellingsDoNotUseUpTheAlternatives(t *testing.T) {
	if !searchFinds(t, "(a OR b OR c OR d OR e) https://bücher.example/Río", "e https://bücher.example/Río") {
		t.Error("the link is not found as it was typed")
	}
}

func TestARadicalFindsTheCharacterThatLooksLikeIt(t *testing.T) {
	var v verdicts
	for i, radical := range radicals {
		query, post := string(radical)+"崎", string(radicalsCharacters[i])+"崎に行く"
		if v.add(query, post, 1); !searchFinds(t, query, post) || !searchFinds(t, query, query) {
			t.Errorf("%q misses %q, or itself", query, post)
		}
	}
	v.expectTheSameInModule(t)
}
