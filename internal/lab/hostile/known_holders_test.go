package hostile

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/vote"
)

// Only stores of an earlier release look for old posts. The rate is so low that these leave before they are done.
func TestKnownBugOldPostsNeverGainTheirLateTermsOnceTheirHoldersAreReplaced(t *testing.T) {
	simulate(t, 16, func(w *world) {
		w.rules.Rate, w.rules.Period = 4, time.Minute
		posts := w.plantFirstRelease(20, 0)
		members := w.from(shard.Author(w.writer.author(), shard.Posts).Home)
		for _, d := range members[overlay.RoutePeers:] {
			d.upgraded = false
		}
		w.start()
		w.check(w.writer.Close())
		for _, d := range members[:overlay.RoutePeers] {
			w.check(d.Close())
			time.Sleep(3 * due)
		}
		time.Sleep(8 * time.Minute) // the rate allows all of them in five
		if found, _ := w.search(w.reader, "brien"); len(found) != len(posts) {
			w.Fatalf("%d posts are left under their old terms", len(found))
		}
		knownbug.Always(w.T, func() error {
			if found, partial := w.search(w.reader, "obrien"); !partial && len(found) < len(posts) {
				return fmt.Errorf("a whole answer has %d of %d posts", len(found), len(posts))
			}
			return nil
		})
	})
}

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
