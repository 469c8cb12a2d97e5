package hostile

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/shard"
)

func TestPostsAreFoundAgainIfNoHolderHasTheirHandover(t *testing.T) {
	simulate(t, 8, func(w *world) {
		w.rules.Period = time.Minute
		lanes := lanesOfAnHourAgo(4)
		posts := w.plantInChildren(lanes, 15)
		for _, lane := range wordShard().Children(lanes) {
			for _, e := range w.entries(w.replicas(lane)[0], lane) { // a saved post is with its author too
				w.plantOnHolders(shard.Entry{Shard: w.writersShard(), Record: e.Record})
			}
		}
		w.start()
		time.Sleep(12 * time.Minute)
		w.expect(posts)
	})
}
