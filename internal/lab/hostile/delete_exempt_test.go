package hostile

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// meetAPurge has one holder bring a purge to an exempt post, and perhaps also the tombstone that this implies.
func meetAPurge(w *world, epoch uint16, implies bool) (shows bool) {
	key := w.writersKey()
	post := must(key.Exempt(must(key.Post(time.Now().Add(-time.Hour), word))))
	purge := must(key.Tombstone(posting.PurgeID(key.Key(), epoch, posting.OrderAt(time.Now().Add(-time.Minute)), false)))
	w.plantOnHolders(shard.Entry{Shard: wordShard(), Record: post}, shard.Entry{Shard: w.writersShard(), Record: post})
	returner := w.replicas(w.writersShard())[:1]
	w.plant(returner, shard.Entry{Shard: shard.Author(key.Key(), shard.Recalls), Record: purge})
	if implies {
		w.plant(returner, shard.Entry{Shard: w.writersShard(), Record: purge.TombstoneFor(post.ID)})
	}
	w.start()
	time.Sleep(6 * due)
	found, _ := w.search(w.reader, word)
	return len(found) > 0
}

func TestHoldersApplyToAnExemptPostOnlyThePurgesAfterALeap(t *testing.T) {
	for name, epoch := range map[string]uint16{"before": 1, "after": 500} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 16, func(w *world) {
				if spared := meetAPurge(w, epoch, false); spared != (name == "before") {
					w.Errorf("the post is spared: %t", spared)
				}
			})
		})
	}
}

func TestKnownBugAHostileHolderAppliesALostPurgeToAnExemptPost(t *testing.T) {
	simulate(t, 16, func(w *world) {
		knownbug.Always(w, func() error {
			if !meetAPurge(w, 1, true) {
				return errors.New("the post was saved after the purge had ended, and is gone")
			}
			return nil
		})
	})
}
