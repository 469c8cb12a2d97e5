package hostile

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// A term that grew hotter has several widths in one epoch. The first is the last that is named.
func TestADeleteReachesTheLastOfManyRivalLanes(t *testing.T) {
	simulate(t, 16, func(w *world) {
		first := lanesOfAnHourAgo(2)
		var widths []shard.Handover
		for bits := range uint8(5) {
			widths = append(widths, lanesOfAnHourAgo(2<<bits))
			w.plant(w.holdersOf(wordShard()), shard.Entry{Shard: wordShard(), Handover: widths[bits]})
		}
		var post *posting.Record
		for at := first.Range.Start; post == nil || len(wordShard().Ways(widths, post.ID)) < len(widths); at++ {
			post = must(w.signerOf(w.writer).Post(posting.FirstAt(at).Time(), word))
		}
		lane := wordShard().Child(first, post.ID.Order())
		w.plant(w.holdersOf(lane), shard.Entry{Shard: lane, Record: post})
		w.plant(w.holdersOf(w.writersShard()), shard.Entry{Shard: w.writersShard(), Record: post})
		w.start()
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
