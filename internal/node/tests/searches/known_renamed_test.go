package searches_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// A cursor is a place in the ranking, and the new name ranks below it.
func TestKnownBugAPersonWhoRenamesBetweenPagesComesTwice(t *testing.T) {
	InWorld(t, 12, 100, func(t *testing.T, w *World) {
		for i, name := range []string{"otter", "otterly"} {
			Must(w.Peers[i].SetProfile(w.Ctx, api.ProfileDraft{Username: name}))
		}
		time.Sleep(Due)
		reader := w.Peers[11]
		first := Must(reader.People(w.Ctx, api.Request{Query: "otter", Limit: 1}))
		Must(w.Peers[0].SetProfile(w.Ctx, api.ProfileDraft{Username: "otterwatcher"}))
		time.Sleep(Due)
		rest := Must(reader.People(w.Ctx, api.Request{Query: "otter", Cursor: *first.Next}))
		knownbug.Always(t, func() error {
			for _, p := range rest.Results {
				if p.Key == first.Results[0].Key {
					return fmt.Errorf("%s comes again as %s", first.Results[0].Username, p.Username)
				}
			}
			return nil
		})
	})
}
