package hostile

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// deleteAHalfPublishedPost deletes a post that has reached its word and not its author's shard, and whose device is
// away. One replica of the gate, or of that shard, calls the tombstone finished. It may also store it so.
func deleteAHalfPublishedPost(w *world, at shard.Content, stores bool) error {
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
	if stores {
		w.plant(liar, shard.Entry{Shard: w.writersShard(), Record: must(w.writersKey().Tombstone(post.ID))})
	}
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
			simulate(t, 16, func(w *world) { w.check(deleteAHalfPublishedPost(w, at, false)) })
		})
	}
}

func TestKnownBugRepairSpreadsOneReplicasFinishedTombstone(t *testing.T) {
	simulate(t, 16, func(w *world) {
		knownbug.Always(w, func() error { return deleteAHalfPublishedPost(w, shard.Posts, true) })
	})
}
