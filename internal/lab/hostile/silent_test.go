package hostile

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// A reader must visit all of a range's lanes before it vouches for any post below them. Earlier releases gave a common
// word new ones every minute.
func TestASearchReachesPostsBelowThreeRangesOfSilentLanes(t *testing.T) {
	for name, takesTurns := range map[string]bool{"epochs": false, "of an earlier release": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 20, func(w *world) {
				w.takesTurns = takesTurns
				newest := time.Now().Add(-2 * time.Hour)
				saved := w.plantLanes(newest, []spell{{64, 200, time.Millisecond}})
				silent := w.lanesFor(posting.OrderAt(newest), 64)
				for range 3 {
					silent = w.lanesFor(silent.Range.Last()+1, 64)
					w.plant(w.replicas(wordShard()), shard.Entry{Shard: wordShard(), Handover: silent})
				}
				w.start()
				if found, partial := w.search(w.reader, word); partial || !slices.Equal(found, saved[:api.DefaultLimit]) {
					w.Errorf("the first page has %d posts (partial: %t)", len(found), partial)
				}
			})
		})
	}
}
