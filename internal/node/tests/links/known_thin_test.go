package links_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// Its answers take most of its lowered budget. The posts and their time are those of a client on such a link.
func TestKnownBugAThinMemberThatCannotLeaveKeepsItsPostsPending(t *testing.T) {
	Long(t)
	InEmptyWorld(t, withDefaultUpload, func(t *testing.T, w *World) {
		w.Grow(8)
		home := fillHarbour(w)[0]
		defer keepSearching(w, w.AddWriter(-1))()
		setUplink(home, 128_000)
		postAtOnce(w, home, 10, 40)
		time.Sleep(90 * time.Second)
		knownbug.Always(t, func() error {
			if left := len(Must(home.Pending(w.Ctx))); left > 0 {
				return fmt.Errorf("%d of 10 posts are pending after 90 s", left)
			}
			return nil
		})
	})
}
