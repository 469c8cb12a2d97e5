package cli

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/world"
)

// Its author may as well have written both.
func TestKnownBugAChangedRowWithNoIDIsImportedAsAnotherPost(t *testing.T) {
	asMover(t, func(m mover) {
		for _, text := range []string{"ferry at nine", "ferry at ten"} {
			m.importing(importFlags{}, m.file("posts.csv", "text,time\n"+text+",1999-05-01T08:15:00Z\n"))
			time.Sleep(world.Due)
		}
		knownbug.Always(m.w.T, func() error {
			if len(m.w.FindAll(m.peer, "ferry", 10)) > 1 {
				return errors.New("the old text shows beside the new")
			}
			return nil
		})
	})
}
