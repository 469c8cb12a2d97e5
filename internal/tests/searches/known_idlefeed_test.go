package searches_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// It has no shard to watch, and so no renewal that could fail.
func TestKnownBugAStreamThatFollowsNobodyMissesThatItsLinkIsLost(t *testing.T) {
	InWorld(t, 8, 10000, func(t *testing.T, w *World) {
		phone := w.Phone()
		w.Save(phone, api.Draft{Text: "hello"})
		time.Sleep(Due)
		s := w.Watch(phone, "from:following")
		s.Expect(t, "current", nil)
		Offline(phone, true)
		time.Sleep(24 * time.Second)
		knownbug.Always(t, func() error {
			s.Mu.Lock()
			defer s.Mu.Unlock()
			if !slices.Contains(s.Said, "unavailable") {
				return errors.New("it has said nothing for 24 s")
			}
			return nil
		})
	})
}
