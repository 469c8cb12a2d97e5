package hostile

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// plantWidened gives the word 2 lanes and then 16, and a post in each of the 14 that were added.
func (w *world) plantWidened() (narrow shard.Handover, posts []*posting.Record) {
	narrow, wide := lanesOfAnHourAgo(2), lanesOfAnHourAgo(16)
	for _, width := range []shard.Handover{narrow, wide} {
		w.plant(w.holdersOf(wordShard()), shard.Entry{Shard: wordShard(), Handover: width})
	}
	for _, lane := range wordShard().Children(wide)[narrow.Width:] {
		post := w.postFor(wide, lane.Lane, posting.FirstAt(wide.Range.Start).Time())
		w.plant(w.holdersOf(lane), shard.Entry{Shard: lane, Record: post})
		w.plant(w.holdersOf(w.writersShard()), shard.Entry{Shard: w.writersShard(), Record: post})
		posts = append(posts, post)
	}
	return narrow, posts
}

func TestKnownBugATermsFirstLanesTakeEveryDelete(t *testing.T) {
	simulate(t, 16, func(w *world) {
		narrow, posts := w.plantWidened()
		w.start()
		for _, post := range posts {
			w.delete(post.ID.String())
		}
		tombstones := 0
		for _, lane := range wordShard().Children(narrow) {
			most := 0
			for _, d := range w.replicas(lane) {
				most = max(most, len(w.entries(d, lane)))
			}
			tombstones += most
		}
		knownbug.Always(w.T, func() error {
			if 2*tombstones > len(posts) {
				return fmt.Errorf("two lanes of 16 took %d of %d deletes, of posts that they never had", tombstones, len(posts))
			}
			return nil
		})
	})
}

// Its writer tried under the first width, and then saved it under the second.
func TestADeleteReachesBothLanesOfAPost(t *testing.T) {
	simulate(t, 16, func(w *world) {
		narrow, posts := w.plantWidened()
		lane := wordShard().Child(narrow, posts[0].ID.Order())
		w.plant(w.holdersOf(lane), shard.Entry{Shard: lane, Record: posts[0]})
		w.start()
		w.delete(posts[0].ID.String())
		time.Sleep(due)
		for _, d := range w.replicas(lane) {
			if slices.ContainsFunc(w.entries(d, lane), func(e shard.Entry) bool { return e.PostTerms() != nil }) {
				w.Fatal("the first lane still holds the deleted post")
			}
		}
	})
}
