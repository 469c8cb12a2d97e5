package hostile

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

func TestKnownBugPostsStayUnfoundIfNoHolderHasTheirHandover(t *testing.T) {
	simulate(t, 8, func(w *world) {
		posts := w.plantInChildren(anHourAgo(shard.LaneDepth, 2), 15)
		w.start()
		time.Sleep(12 * time.Minute)
		knownbug.Always(w.T, func() error { return w.silentlyWrong(posts) })
	})
}
