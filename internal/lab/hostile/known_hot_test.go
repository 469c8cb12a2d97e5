package hostile

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
)

// A common word has lanes in every minute. A reader must visit all of a range's before it vouches for any post below them.
func TestKnownBugSilentLanesKeepASearchFromSavedPosts(t *testing.T) {
	simulate(t, 20, func(w *world) {
		const laneBits, silentRanges = 6, 3
		newest := time.Now().Add(-5 * time.Minute)
		saved := w.plantLanes(newest, []spell{{laneBits, 200, time.Millisecond}})
		silent := shard.RangeAt(posting.OrderAt(newest), shard.LaneDepth)
		for range silentRanges {
			silent = shard.RangeAt(silent.Last()+1, shard.LaneDepth)
			w.plant(w.replicas(wordShard()), shard.Entry{Shard: wordShard(), Handover: shard.Handover{Range: silent, LaneBits: laneBits}})
		}
		w.start()
		knownbug.Always(w.T, func() error {
			if found, partial := w.search(w.reader, word); !slices.Equal(found, saved[:api.DefaultLimit]) {
				return fmt.Errorf("the first page has %d posts (partial: %t)", len(found), partial)
			}
			return nil
		})
	})
}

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
