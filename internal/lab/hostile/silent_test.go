package hostile

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// A common word has lanes in every minute. Until they are folded, a reader must visit all of a range's
// before it vouches for any post below them.
func (w *world) searchBelowSilentLanes(silentRanges int, age, silence time.Duration) error {
	const laneBits = 6
	newest := time.Now().Add(-age)
	saved := w.plantLanes(newest, []spell{{laneBits, 200, time.Millisecond}})
	silent := shard.RangeAt(posting.OrderAt(newest), shard.LaneDepth)
	for range silentRanges {
		silent = shard.RangeAt(silent.Last()+1, shard.LaneDepth)
		w.plant(w.replicas(wordShard()), shard.Entry{Shard: wordShard(), Handover: shard.Handover{Range: silent, LaneBits: laneBits}})
	}
	w.start()
	time.Sleep(silence)
	if found, partial := w.search(w.reader, word); partial || !slices.Equal(found, saved[:api.DefaultLimit]) {
		return fmt.Errorf("the first page has %d posts (partial: %t)", len(found), partial)
	}
	return nil
}

func TestASearchReachesPostsBelowThreeRangesOfSilentLanes(t *testing.T) {
	simulate(t, 20, func(w *world) { w.check(w.searchBelowSilentLanes(3, 5*time.Minute, 0)) })
}

func TestSilentLanesKeepNoSearchFromSavedPosts(t *testing.T) {
	simulate(t, 20, func(w *world) { w.check(w.searchBelowSilentLanes(7, 10*time.Minute, 2*foldedIn)) })
}
