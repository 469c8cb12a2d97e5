package hostile

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// A side of a cut cannot be sure that it is the only one that goes on.
func TestKnownBugMostVotersLostStopAWordsWritesInALargeNetwork(t *testing.T) {
	inLargeNetwork(t, func(w *world, voters []*device) {
		w.start()
		w.publish(1)
		for _, d := range voters[:ring.Voters/2+1] {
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
