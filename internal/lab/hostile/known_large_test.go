package hostile

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/ring"
)

// Sparse tables stand for a network of 435 or more, where a side of a cut cannot be sure that it is the only one that goes on.
func TestKnownBugThreeLostReplicasStopAWordsWritesInALargeNetwork(t *testing.T) {
	simulate(t, 130, func(w *world) {
		w.rules.Sparse = true
		w.start()
		w.publish(1)
		for _, d := range w.replicas(wordShard())[:ring.Quorum] {
			d.host.Unplug()
		}
		post := must(w.writer.Publish(w.ctx, api.Draft{Text: word}))
		time.Sleep(2 * time.Minute)
		knownbug.Always(w.T, func() error {
			if must(w.writer.Receipt(w.ctx, post.ID)).State == api.Pending {
				return errors.New("a post is pending two minutes after the loss")
			}
			return nil
		})
	})
}
