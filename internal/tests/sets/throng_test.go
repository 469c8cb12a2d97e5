package sets_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/quorum"
)

// Each newcomer copies nearly everything, and all at once.
func TestKnownBugAThrongOfNewcomersStoresLate(t *testing.T) {
	Long(t)
	InWorld(t, 5, 10000, func(t *testing.T, w *World) {
		text := strings.Join(Numbered("word", 19), " ")
		posts := w.PublishMany(300, 100*time.Millisecond, func(int) api.Draft { return api.Draft{Text: text} })
		defaultUpload := func(cfg *node.Config) { cfg.UploadBitsPerSecond = 0 }
		w.RestartAll(defaultUpload)
		w.Settle()
		w.Tune = defaultUpload
		for range 50 {
			w.Add()
		}
		time.Sleep(time.Minute)
		if found := w.FindAll(w.Peers[5], "word3", 20); len(found) != len(posts) {
			t.Errorf("a newcomer finds %d posts", len(found))
		}
		knownbug.Always(t, func() error {
			stores := func(p *Peer) bool { return Must(p.Status(w.Ctx)).Role == api.Storing }
			if n := quorum.Count(w.Peers[5:], stores); n < 25 {
				return fmt.Errorf("%d of 50 newcomers store after a minute", n)
			}
			return nil
		})
	})
}
