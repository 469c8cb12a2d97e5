package text

import (
	"errors"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

func searchFinds(t *testing.T, query, post string) bool {
	t.Helper()
	search, err := ParseSearch(query)
	if err != nil {
		t.Fatal(err)
	}
	return search[0].Match(post)
}

func TestKnownBugAWordWithAJoinerIsNotExcluded(t *testing.T) {
	for _, word := range []string{"അവന്\u200d", "হঠাত্\u200d"} {
		knownbug.Always(t, func() error {
			if searchFinds(t, "ferry -"+word, "ferry "+word) {
				return errors.New("a post with the excluded word is found")
			}
			return nil
		})
	}
}

func TestKnownBugAWordWithBothFormsOfAChilluMissesItself(t *testing.T) {
	for _, word := range []string{"വര്\u200dഷത്തിൽ", "#സര്\u200dക്കാർ"} {
		knownbug.Always(t, func() error {
			if !searchFinds(t, word, word) {
				return errors.New("a post's own word does not find it")
			}
			return nil
		})
	}
}

func TestKnownBugALinksSpellingsUseUpTheAlternatives(t *testing.T) {
	const five = "(a OR b OR c OR d OR e) "
	if _, err := ParseSearch(five + "https://tides.example/page"); err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, func() error {
		_, err := ParseSearch(five + "https://bücher.example/Río")
		return err
	})
}
