package hostile

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// A term that grew hotter, or flared again, has several hand-overs of one range. The first is the last that is named.
func TestADeleteReachesTheLastOfManyRivalLanes(t *testing.T) {
	simulate(t, 16, func(w *world) {
		first := anHourAgo(shard.LaneDepth, 1)
		for bits := range uint8(5) {
			w.plant(w.holdersOf(wordShard()), shard.Entry{Shard: wordShard(), Handover: anHourAgo(shard.LaneDepth, 1+bits)})
		}
		post := must(w.signerOf(w.writer).Post(posting.FirstAt(first.Range.Start).Time(), word))
		lane := wordShard().Child(first, post.ID.Order())
		w.plant(w.holdersOf(lane), shard.Entry{Shard: lane, Record: post})
		w.plant(w.holdersOf(w.writersShard()), shard.Entry{Shard: w.writersShard(), Record: post})
		w.start()
		time.Sleep(foldedIn)
		must(w.writer.Delete(w.ctx, post.ID.String(), ""))
		time.Sleep(2 * due)
		w.delete(post.ID.String()) // so many lanes take longer than a caller waits
		for _, d := range w.replicas(lane) {
			if slices.ContainsFunc(w.entries(d, lane), func(e shard.Entry) bool { return e.PostTerms() != nil }) {
				w.Fatal("the lane still holds the deleted post")
			}
		}
	})
}
