package load_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// Each step of a post goes to the end of the line, so the more there are, the fewer get to their last.
func TestKnownBugABacklogSavesNextToNothingInItsFirstMinute(t *testing.T) {
	const few, many = 30, 1000
	InWorld(t, 7, 1000, func(t *testing.T, w *World) {
		savedInAMinute := func(posts int) int {
			phone := w.AddWriter(100_000)
			Offline(phone, true)
			w.PendAll(phone, Numbered("tide", posts), 10*time.Millisecond)
			Offline(phone, false)
			time.Sleep(time.Minute)
			return posts - len(Must(phone.Pending(w.Ctx)))
		}
		if saved := savedInAMinute(few); saved < few {
			t.Fatalf("the upload is enough for only %d posts", saved)
		}
		knownbug.Always(t, func() error {
			if saved := savedInAMinute(many); saved < few {
				return fmt.Errorf("%d of %d posts are saved, where all of %d were", saved, many, few)
			}
			return nil
		})
	})
}
