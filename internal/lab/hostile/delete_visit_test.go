package hostile

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// deleteBesideAFinisher deletes a post that has reached its word and not its author's shard. One replica of that shard
// has stored the tombstone as finished, and may visit its fellows.
func deleteBesideAFinisher(w *world, visits bool) error {
	home := w.writersShard()
	post, liar := must(w.writersKey().Post(time.Now(), word)), w.replicas(home)[:1]
	w.plantOnHolders(shard.Entry{Shard: wordShard(), Record: post}, w.recallOf(post.ID))
	w.plant(liar, shard.Entry{Shard: home, Record: must(w.writersKey().Tombstone(post.ID))})
	if w.start(); visits {
		w.visit(liar[0], home, wire.Bring{Visit: 1})
	}
	time.Sleep(due)
	state := must(w.writer.Delete(w.ctx, post.ID.String(), ""))
	time.Sleep(6 * due)
	if found, partial := w.search(w.reader, word); state == api.Saved && !partial && len(found) > 0 {
		return errors.New("the delete is saved, and a whole answer has its post")
	}
	return nil
}

func TestAFinishedTombstoneThatOneReplicaOnlyStoresEndsNoDelete(t *testing.T) {
	simulate(t, 16, func(w *world) { w.check(deleteBesideAFinisher(w, false)) })
}

func TestOneReplicasVisitSpreadsNoFinishedTombstone(t *testing.T) {
	simulate(t, 16, func(w *world) { w.check(deleteBesideAFinisher(w, true)) })
}
