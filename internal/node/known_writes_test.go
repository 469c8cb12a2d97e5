package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
)

func TestKnownBugAPostMadeOfflineKeepsAWrongClocksDate(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		phone := w.phone()
		w.save(phone, api.Draft{Text: "storm"})
		w.restartOffline(phone, time.Hour)
		post := w.pend(phone, api.Draft{Text: "storm again"})
		offline(phone, false)
		time.Sleep(3 * time.Minute)
		knownbug.Always(t, func() error {
			if len(must(phone.Pending(w.ctx))) > 0 {
				return fmt.Errorf("a post is dated %v ahead, and still pending", time.Until(post.Time).Round(time.Minute))
			}
			return nil
		})
	})
}
