package hostile

import (
	"testing"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// This is TestRelaysServeTheLargestPosts at the default upload.
func TestKnownBugACrowdForTheLargestPostsOutrunsItsRelays(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		knownbug.Always(w.T, func() error { return w.tryRelaying(24, func(int) api.Draft { return largestDraft() }) })
	})
}
