package hostile

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

// A replica saves a post and restarts before anyone has polled it, so only a comparison can spread the post.
func TestRepairSkipsNoRangeThatAShardAnswersFor(t *testing.T) {
	for name, prepare := range map[string]func(*world, posting.ID) shard.Shard{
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
				time.Sleep(cooledIn)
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

// Three replicas save a post just as its range is handed over, and restart before anyone has polled them.
func TestRepairSkipsNoHandedOverRangeBeforeALeaseVouchesForIt(t *testing.T) {
	simulate(t, 20, func(w *world) {
		post := must(w.signerOf(w.writer).Post(time.Now().Add(-time.Hour), word))
		w.plantHandover(wordShard(), post.ID, 38)
		w.start()
		saved, three := append(w.publish(1), post.ID.String()), w.replicas(wordShard())[:3]
		w.plant(three, shard.Entry{Shard: wordShard(), Record: post})
		for _, d := range three {
			w.restart(d)
		}
		time.Sleep(2 * due)
		w.net.Cut(addresses(w.reader), addresses(three...))
		for _, d := range three {
			d.host.SetLink(simnet.Link{Delay: time.Second}) // nor are they in time through a contact
		}
		if found, partial := w.search(w.reader, word); partial || !slices.Equal(found, saved) {
			w.Errorf("found %d of 2 posts (partial: %t)", len(found), partial)
		}
	})
}
