package hostile

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/node"
)

// isPutBack has every shard go back to before a post, which another device may have deleted meanwhile.
// Neither the shards nor the writer then have a trace of which it was, so any rule fails one of the two runs.
func (w *world) isPutBack(shared, deleted bool) bool {
	w.start()
	if !shared {
		w.check(w.writer.store.Update(func(tx store.Writer) error {
			return tx.Put(store.Identities, []byte(api.DefaultIdentity), append(w.writer.Key.Seed(), 0))
		}))
		w.restartWriterAfter(0)
		time.Sleep(due)
	}
	loseAll := w.snapshot(w.writersShard(), wordShard())
	id := must(w.writer.Publish(w.ctx, api.Draft{Text: word})).ID
	if time.Sleep(due); deleted {
		must(w.reader.CreateIdentity(w.ctx, "same", node.SecretOf(w.writer.Key)))
		must(w.reader.Delete(w.ctx, id, "same"))
	}
	time.Sleep(3 * due)
	w.reader.host.Unplug()
	loseAll()
	time.Sleep(2 * time.Minute)
	found, partial := w.search(w.members[0], word)
	if partial {
		w.Fatal("the word is flagged")
	}
	return len(found) > 0
}

func TestAnUnsharedIdentitysPostThatEveryShardLosesIsPutBack(t *testing.T) {
	simulate(t, 5, func(w *world) {
		if !w.isPutBack(false, false) {
			w.Error("a post that was only lost is not put back")
		}
	})
}

func TestKnownBugALookPutsBackAPostThatACopyOfItsFolderDeleted(t *testing.T) {
	simulate(t, 5, func(w *world) {
		knownbug.Always(w.T, func() error {
			if w.isPutBack(false, true) {
				return errors.New("a whole answer has a deleted post")
			}
			return nil
		})
	})
}

func TestKnownBugASharedIdentitysPostThatEveryShardLosesIsNotPutBack(t *testing.T) {
	simulate(t, 5, func(w *world) {
		knownbug.Always(w.T, func() error {
			if !w.isPutBack(true, false) {
				return errors.New("a whole answer lacks a saved post")
			}
			return nil
		})
	})
}
