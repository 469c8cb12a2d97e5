package hostile

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
)

// A replica saves a post and restarts before anyone has polled it, so only a comparison can spread the post.
func TestRepairSkipsNoRangeThatAShardAnswersFor(t *testing.T) {
	for name, prepare := range map[string]func(*world, posting.ID) shard.Shard{
		"folded": func(w *world, id posting.ID) shard.Shard {
			w.plantLanes(id.Time().Add(-time.Second), []spell{{2, 10, 20 * time.Millisecond}})
			return wordShard()
		},
		"handed over by a false home": func(w *world, id posting.ID) shard.Shard {
			child, falseHome := w.plantChild(wordShard(), id, shard.People)
			w.plantHandover(falseHome, id, 1)
			return child
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 20, func(w *world) {
				sleepInto(30 * time.Second)
				post := must(w.signerOf(w.writer).Post(time.Now(), word))
				s := prepare(w, post.ID)
				w.start()
				time.Sleep(foldedIn)
				saved, holders := shard.Entry{Shard: s, Record: post}, w.holdersOf(s)
				w.plant(holders[:1], saved)
				w.restart(holders[0])
				time.Sleep(time.Minute)
				for rank, d := range holders {
					if !slices.ContainsFunc(w.entries(d, s), func(e shard.Entry) bool { return e.Key() == saved.Key() }) {
						w.Errorf("holder %d lacks the post", rank)
					}
				}
			})
		})
	}
}
