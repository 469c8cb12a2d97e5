package hostile

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestKnownBugOneHolderFlagsAWordBySigningItsInvention(t *testing.T) {
	simulate(t, 8, func(w *world) {
		liar := w.replicas(wordShard())[:1]
		invented := shard.Entry{Shard: wordShard(), Handover: anHourAgo(30)}
		invented.Seal = w.seal(invented.Handover, liar[0], w.writer, w.reader)
		w.hideChildrenUntil(time.Now().Add(time.Hour))
		w.corrupt(liar, peddle(func(*agent, ring.Arc) []wire.Stocked { return []wire.Stocked{stocked(invented)} }))
		w.start()
		time.Sleep(time.Minute)
		knownbug.Always(w.T, func() error {
			if _, partial := w.search(w.reader, word); partial {
				return errors.New("the word is flagged after a minute")
			}
			return nil
		})
	})
}

// The limit on a liar's flags also ends an honest holder's.
func TestKnownBugALoneHandoversPostsAreLackingOnceItsFlagHasEnded(t *testing.T) {
	simulate(t, 12, func(w *world) {
		holder := w.replicas(wordShard())[:1]
		lanes := shard.Entry{Shard: wordShard(), Handover: lanesOfAnHourAgo(4)}
		lanes.Seal = w.seal(lanes.Handover, holder[0], w.writer, w.reader)
		posts := w.plantInChildren(lanes.Handover, 15)
		w.plant(holder, lanes)
		w.hideChildrenUntil(time.Now().Add(time.Hour))
		for _, d := range w.members {
			d.rash = true
		}
		w.start()
		if _, partial := w.search(w.reader, word); !partial {
			w.Fatal("the hand-over is not in dispute")
		}
		holder[0].host.Unplug()
		time.Sleep(12 * time.Minute)
		knownbug.Always(w.T, func() error {
			if found, partial := w.search(w.reader, word); !partial && len(found) < len(posts) {
				return fmt.Errorf("a whole answer has %d of %d posts", len(found), len(posts))
			}
			return nil
		})
	})
}
