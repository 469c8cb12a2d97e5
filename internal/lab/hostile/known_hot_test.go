package hostile

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

// Lanes would take the posts, but it takes three of the home's replicas to announce them. TestThreeOfItsHomeBeyondACutHideNoneOfAFlaresPosts shows why.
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

// They yield to the usual pages, which have more readers. A live search needs them to catch up and to look for deletes.
func TestKnownBugLongPagesAreFlaggedWhereRelaysAreShortOfUpload(t *testing.T) {
	knownbug.InOneOf(t, 15, func(t *testing.T) (bug error) {
		const filling, lasts = 12 * time.Second, 13 * time.Second
		simulate(t, relayNetwork, func(w *world) {
			crowd := w.addCrowd(crowdSize)
			w.corrupt(w.members, spendUpload(w.writer.peer()))
			w.start()
			w.publish(3)
			var others sync.WaitGroup
			defer others.Wait()
			others.Go(func() { throng(crowd, lasts, func(by *device) { w.pages(by, word, 1) }) })
			time.Sleep(filling)
			if answer := must(w.reader.Search(w.ctx, api.Request{Query: word, Limit: api.MaxLimit})); answer.Partial {
				bug = fmt.Errorf("a page of %d is flagged, and has %d of 3 posts", api.MaxLimit, len(answer.Results))
			} else if len(answer.Results) != 3 {
				w.Errorf("a whole page has %d of 3 posts", len(answer.Results))
			}
		})
		return bug
	})
}
