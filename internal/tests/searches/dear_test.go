package searches_test

import (
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// A replica's first page ends among these posts, with no result.
func TestASearchGetsPastPostsThatAreDearToMatch(t *testing.T) {
	Long(t)
	InWorld(t, 3, 1000, func(_ *testing.T, w *World) {
		wanted := w.Save(w.Peers[0], api.Draft{Text: "alert storm"})
		w.PublishAround(nil, 55, 200*time.Millisecond, func(i int) api.Draft {
			return api.Draft{Text: "storm alert " + strings.Repeat("\ufdfa", 480) + MarksFor(i)}
		})
		time.Sleep(Due)
		w.Expect(`"alert storm"`, wanted)
	})
}
