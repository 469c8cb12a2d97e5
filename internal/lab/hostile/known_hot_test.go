package hostile

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/ring"
)

// Lanes would take the posts, but it takes three of the home's replicas to announce them.
func TestKnownBugThreeSleepersAtItsHomeStopAFlaresPosts(t *testing.T) {
	simulate(t, 20, func(w *world) {
		crowd := w.addCrowd(crowdSize)
		w.start()
		for _, d := range w.replicas(wordShard())[:ring.Quorum] {
			d.host.SetState(simnet.Asleep)
		}
		var posts sync.Map
		throng(crowd, time.Second, func(d *device) { posts.Store(must(d.Publish(w.ctx, api.Draft{Text: word})).ID, d) })
		time.Sleep(due)
		knownbug.Always(w.T, func() error {
			for id, d := range posts.Range {
				if must(d.(*device).Receipt(w.ctx, id.(string))).State == api.Saved {
					return nil
				}
			}
			return errors.New("no post of the flare is saved after 10 s")
		})
	})
}
