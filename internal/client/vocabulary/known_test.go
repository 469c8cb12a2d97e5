package vocabulary

import (
	"fmt"
	"testing"

	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// The map has only terms.
func TestKnownBugACommonWordIsOfferedFolded(t *testing.T) {
	words := Common{text.Terms("fähre")[0]: 1}.Completions("fah", nil)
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
