package hostile

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
)

// A common word has lanes in every minute. A reader must visit all of a range's before it vouches for any post below them.
func TestASearchReachesPostsBelowThreeRangesOfSilentLanes(t *testing.T) {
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
		if found, partial := w.search(w.reader, word); partial || !slices.Equal(found, saved[:api.DefaultLimit]) {
			w.Errorf("the first page has %d posts (partial: %t)", len(found), partial)
		}
	})
}
