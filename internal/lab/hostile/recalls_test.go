package hostile

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func (w *world) recallOf(id posting.ID) shard.Entry {
	return shard.Entry{Shard: shard.Author(w.writer.author(), shard.Recalls), Record: must(w.writersKey().Tombstone(id))}
}

func (w *world) expectNoPostOfTheWriter() {
	w.Helper()
	for _, query := range []string{word, "from:" + w.writer.author().String()} {
		if found, partial := w.search(w.reader, query); partial || len(found) > 0 {
			w.Errorf("%s finds %d posts (partial: %t)", query, len(found), partial)
		}
	}
}

// The holders are as a cut leaves them, and neither the post's device nor the delete's returns.
func TestAPostAndItsRecallThatMeetByRepairEndInADelete(t *testing.T) {
	for name, holders := range map[string]struct{ post, recall int }{"the post": {1, 7}, "the recall": {7, 1}} {
		t.Run(name+" is copied", func(t *testing.T) {
			simulate(t, 16, func(w *world) {
				members, post := w.from(w.writersShard().Home), must(w.writersKey().Post(time.Now(), word))
				w.plantOnHolders(shard.Entry{Shard: wordShard(), Record: post})
				w.plant(members[:holders.post], shard.Entry{Shard: w.writersShard(), Record: post})
				w.plant(members[:holders.recall], w.recallOf(post.ID))
				w.start()
				time.Sleep(2 * due)
				w.expectNoPostOfTheWriter()
			})
		})
	}
}

func TestARecallFindsItsPostWhereTheAuthorsShardHasSplit(t *testing.T) {
	simulate(t, 20, func(w *world) {
		child, date := w.splitWritersShard()
		post := must(w.writersKey().Post(date, word))
		w.plantOnHolders(shard.Entry{Shard: wordShard(), Record: post}, shard.Entry{Shard: child, Record: post})
		w.plantOnHolders(w.recallOf(post.ID))
		w.start()
		time.Sleep(time.Minute)
		w.expectNoPostOfTheWriter()
	})
}

// Neither the post's device nor the purge's returns.
func TestAPostAndAPurgeThatMeetByRepairEndInADelete(t *testing.T) {
	for name, holders := range map[string]struct{ post, purge int }{"the post": {1, 7}, "the purge": {7, 1}} {
		t.Run(name+" is copied", func(t *testing.T) {
			simulate(t, 16, func(w *world) {
				members, post := w.from(w.writersShard().Home), must(w.writersKey().Post(time.Now(), word))
				w.plantOnHolders(shard.Entry{Shard: wordShard(), Record: post})
				w.plant(members[:holders.post], shard.Entry{Shard: w.writersShard(), Record: post})
				w.plant(members[:holders.purge], w.purgeOf(post))
				w.start()
				time.Sleep(2 * due)
				w.expectNoPostOfTheWriter()
			})
		})
	}
}

func (w *world) purgeOf(post *posting.Record) shard.Entry {
	return w.recallOf(posting.PurgeID(post.Author, 1, post.ID.Order()+1, false))
}

// The author's shard lists no post, since its holders have deleted that there. They cannot yet clear its word.
func TestAPurgeFinishesTheDeletesThatItsHoldersHaveBegun(t *testing.T) {
	simulate(t, 20, func(w *world) {
		post := must(w.writersKey().Post(time.Now().Add(-time.Minute), word))
		w.stallDuties()
		w.plantOnHolders(shard.Entry{Shard: wordShard(), Record: post}, w.purgeOf(post))
		w.plant(w.replicas(w.writersShard())[:1], shard.Entry{Shard: w.writersShard(), Record: post})
		w.startWithoutAppeals()
		time.Sleep(2 * due)
		w.expect([]string{post.ID.String()})
		purge := api.Purge{All: true}
		for receipt := (api.PurgeReceipt{}); receipt.State != api.Saved; purge.Until = receipt.Until {
			receipt = must(w.writer.DeletePosts(w.ctx, purge))
		}
		time.Sleep(due)
		w.expectNoPostOfTheWriter()
	})
}

func TestAPurgeFindsAPostWhereTheAuthorsShardHasSplit(t *testing.T) {
	simulate(t, 20, func(w *world) {
		child, date := w.splitWritersShard()
		post := must(w.writersKey().Post(date, word))
		w.plantOnHolders(shard.Entry{Shard: wordShard(), Record: post}, shard.Entry{Shard: child, Record: post})
		w.plantOnHolders(w.purgeOf(post))
		w.start()
		time.Sleep(time.Minute)
		w.expectNoPostOfTheWriter()
	})
}

// The write was admitted before the purge and comes after it, as when the peer that sends an app's post sleeps.
func TestAChildOfAnAuthorsShardRefusesAPostFromBeforeAPurge(t *testing.T) {
	simulate(t, 20, func(w *world) {
		child, date := w.splitWritersShard()
		w.corrupt([]*device{w.writer})
		w.start()
		post, number := must(w.writersKey().Post(date, word)), posting.OrderAt(time.Now())
		write := wire.Write{Shard: child, Record: post.Raw, Pass: w.admit(post)}
		w.plantOnHolders(w.recallOf(posting.EarlierCutoffID(post.Author, 0, number)))
		for _, write.Unheard = range []uint64{number, number + 1} {
			for _, d := range w.replicas(child) {
				request := wire.Request[wire.Write]{Body: write}
				reply := must(wire.WriteMethod.Call(w.ctx, w.writer.Client().Endpoint, d.peer(), request))
				if stored, heard := reply.Body.Outcome == wire.Stored, write.Unheard > number; stored != heard {
					w.Fatalf("its device had heard of the purge: %t; it is stored: %t", heard, stored)
				}
			}
		}
	})
}
