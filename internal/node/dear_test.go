package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

// A replica's first page ends among these posts, with no result.
func TestASearchGetsPastPostsThatAreDearToMatch(t *testing.T) {
	inWorld(t, 3, 1000, func(_ *testing.T, w *world) {
		wanted := w.save(w.peers[0], api.Draft{Text: "alert storm"})
		w.publishAround(nil, 55, 200*time.Millisecond, func(i int) api.Draft {
			return api.Draft{Text: "storm alert " + strings.Repeat("\ufdfa", 480) + marksFor(i)}
		})
		time.Sleep(due)
		w.expect(`"alert storm"`, wanted)
	})
}
