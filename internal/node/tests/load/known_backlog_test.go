package load_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// Each step of a post goes to the end of the line. A post costs about 10 kB, so a minute's upload could save 75.
func TestKnownBugABacklogSavesNextToNothingInItsFirstMinute(t *testing.T) {
	const posts, expected = 300, 10
	InWorld(t, 7, 1000, func(t *testing.T, w *World) {
		phone := w.AddWriter(100_000)
		Offline(phone, true)
		w.PendAll(phone, Numbered("tide", posts), 10*time.Millisecond)
		Offline(phone, false)
		before := phone.Host.Sent()
		time.Sleep(time.Minute)
		knownbug.Always(t, func() error {
			if saved := posts - len(Must(phone.Pending(w.Ctx))); saved < expected {
				return fmt.Errorf("%d of %d posts are saved, for %d kB", saved, posts, (phone.Host.Sent()-before)/1000)
			}
			return nil
		})
	})
}
