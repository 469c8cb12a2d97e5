package hostile

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/hot/vote"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// The liars beyond the holders serve as relays.
func TestKnownBugFourHoldersAndARelayHideAHotQuerysPosts(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		members, crowd := w.from(wordShard().Position()), w.addCrowd(crowdSize)
		liars := members[overlay.RoutePeers-4:][:vote.Most]
		var lies, wrong atomic.Int64
		w.corrupt(liars, voteForNothing(liars, &lies))
		w.start()
		w.publish(3)
		time.Sleep(due)
		throng(crowd, 6*time.Second, func(by *device) {
			if found, partial := w.pages(by, word, 1); !partial && len(found) == 0 {
				wrong.Add(1)
			}
		})
		knownbug.Always(w.T, func() error {
			if wrong.Load() > 0 {
				return fmt.Errorf("%d whole answers have none of the saved posts", wrong.Load())
			}
			return nil
		})
	})
}
