package disks_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestKnownBugPostsThatFillTheStoreStayPending(t *testing.T) {
	InWorld(t, 3, 1000, func(t *testing.T, w *World) {
		phone, _ := addOnFile(t, w, 32<<10, true)
		w.Save(phone, longPost(0))
		Offline(phone, true)
		for n := 1; ; n++ {
			if _, err := phone.Publish(w.Ctx, longPost(n)); err != nil {
				break
			}
		}
		Offline(phone, false)
		time.Sleep(2 * time.Minute)
		knownbug.Always(t, func() error {
			if pending := Must(phone.Pending(w.Ctx)); len(pending) > 0 {
				return fmt.Errorf("%d posts are pending after two minutes", len(pending))
			}
			return nil
		})
	})
}
