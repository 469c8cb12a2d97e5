package hostile

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// deleteAHalfPublishedPost deletes a post that has reached its word and not its author's shard, and whose device is
// away. One replica of the gate, or of that shard, calls the tombstone finished. Some holders have stored it so.
func deleteAHalfPublishedPost(w *world, at shard.Content, storing int) error {
	callFinished := on(wire.AdmitMethod, func(c admitCall) (wire.Reply[wire.Ruling], error) {
		reply, err := c.honest()
		reply.Body.Finished = true
		return reply, err
	})
	liar := w.replicas(shard.Author(w.writer.author(), at))[:1]
	w.corrupt(liar, []trick{callFinished})
	post := must(w.writersKey().Post(time.Now(), word))
	w.plantOnHolders(shard.Entry{Shard: wordShard(), Record: post})
	w.plantOnHolders(w.recallOf(post.ID))
	finished := shard.Entry{Shard: w.writersShard(), Record: must(w.writersKey().Tombstone(post.ID))}
	w.plant(w.replicas(w.writersShard())[:storing], finished)
	w.start()
	for range 2 {
		state := must(w.writer.Delete(w.ctx, post.ID.String(), ""))
		time.Sleep(6 * due)
		if found, partial := w.search(w.reader, word); state == api.Saved && !partial && len(found) > 0 {
			return errors.New("the delete is saved, and a whole answer has its post")
		}
	}
	return nil
}

func TestOneReplicasWordDoesNotFinishADelete(t *testing.T) {
	for name, at := range map[string]shard.Content{"gate": shard.Claims, "author's shard": shard.Posts} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 16, func(w *world) { w.check(deleteAHalfPublishedPost(w, at, 0)) })
		})
	}
}

func TestRepairDoesNotSpreadAFinishedTombstoneThatUnderThreeHoldersHave(t *testing.T) {
	for name, storing := range map[string]int{"one": 1, "two": 2} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 16, func(w *world) { w.check(deleteAHalfPublishedPost(w, shard.Posts, storing)) })
		})
	}
}

// An earlier release leaves it so. So can a liar, once two newcomers have made their first copies from it.
func TestThreeHoldersFinishedTombstoneDoesNotEndADelete(t *testing.T) {
	simulate(t, 16, func(w *world) {
		w.check(deleteAHalfPublishedPost(w, shard.Posts, 3))
		w.expectNoPostOfTheWriter()
	})
}
