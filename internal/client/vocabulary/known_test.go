package vocabulary

import (
	"errors"
	"fmt"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

func TestKnownBugOfferedWordsAreFolded(t *testing.T) {
	words := Common{}.Completions("fah", []api.Post{{Text: "die fähre"}})
	if len(words) == 0 {
		t.Fatal("nothing is offered")
	}
	knownbug.Always(t, func() error {
		if words[0].Term != "fähre" {
			return fmt.Errorf("%q is offered", words[0].Term)
		}
		return nil
	})
}

func TestKnownBugKoreanWordsAreNotCompleted(t *testing.T) {
	knownbug.Always(t, func() error {
		if len(Common{}.Completions("지하", []api.Post{{Text: "서울 지하철 파업"}})) == 0 {
			return errors.New("nothing is offered")
		}
		return nil
	})
}
