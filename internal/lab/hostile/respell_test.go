package hostile

import (
	"fmt"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/wire"
)

// plantFirstRelease stores posts of "O'Brien" as the first release did, with their receipts. Another device has deleted some more.
func (w *world) plantFirstRelease(kept, deleted int) (ids []string) {
	signer := posting.Signer{Network: w.rules.ID(), Secret: w.writer.Key}
	lists := map[shard.Shard][]*posting.Record{}
	for i := range kept + deleted {
		post := must(signer.Post(time.Now().Add(-time.Duration(i+1)*time.Hour), "O'Brien"))
		receipt := must(cbor.Marshal([]any{api.Saved, post.Raw, [][]any{{"o", nil, 7}, {"brien", nil, 7}}}))
		w.check(w.writer.store.Update(func(tx store.Writer) error { return tx.Put(store.Receipts, post.ID[:], receipt) }))
		if i < kept {
			ids = append(ids, post.ID.String())
		} else {
			post = must(signer.Tombstone(post.ID))
		}
		for _, s := range []shard.Shard{shard.Author(post.Author, shard.Posts), shard.Word("o").Shard, shard.Word("brien").Shard} {
			lists[s] = append(lists[s], post)
		}
	}
	w.plantLists(lists)
	return ids
}

func (w *world) sleepToNextPeriod(early time.Duration) {
	time.Sleep(time.Until(wire.PeriodEnd(wire.PeriodAt(time.Now(), w.rules.Period), w.rules.Period)) - early)
}

func (w *world) expectOBriens(ids []string) {
	w.Helper()
	if found, partial := w.search(w.reader, "obrien"); partial || fmt.Sprint(found) != fmt.Sprint(ids) {
		w.Fatalf("found %d posts (partial: %t), not the %d that are left", len(found), partial, len(ids))
	}
}

func TestPostsOfTheFirstReleaseGetTheNewerSpellingsUnlessDeleted(t *testing.T) {
	simulate(t, 8, func(w *world) {
		w.rules.Period = time.Minute
		ids := w.plantFirstRelease(18, 3)
		w.start()
		time.Sleep(3 * time.Minute)
		w.expectOBriens(ids)
		if shards := must(w.writer.Receipt(w.ctx, ids[0])).Shards; len(shards) != 3 || shards[2].Term != "obrien" || len(shards[2].Acked) < 3 {
			w.Fatalf("the receipt names %+v", shards)
		}
	})
}

func TestADeleteWinsOverTheNewerSpellingsAtAnyMoment(t *testing.T) {
	simulate(t, 8, func(w *world) {
		w.rules.Period = time.Minute
		ids := w.plantFirstRelease(12, 0)
		w.start()
		w.sleepToNextPeriod(5200 * time.Millisecond)
		for _, id := range ids[2:] {
			w.misbehaving.Go(func() { must(w.writer.Delete(w.ctx, id, "")) })
			time.Sleep(80 * time.Millisecond)
		}
		time.Sleep(3 * time.Minute)
		w.expectOBriens(ids[:2])
	})
}

func TestTheNewerSpellingsLeaveAMemberTheWholeRate(t *testing.T) {
	simulate(t, 8, func(w *world) {
		w.rules.Rate, w.rules.Period = 4, time.Minute
		ids := w.plantFirstRelease(8, 0)
		w.start()
		w.sleepToNextPeriod(0)
		w.sleepToNextPeriod(10 * time.Second)
		w.publish(w.rules.Rate)
		time.Sleep(20 * time.Second)
		w.sleepToNextPeriod(3 * time.Second)
		w.publish(w.rules.Rate / 2)
		time.Sleep(5 * time.Minute)
		w.expectOBriens(ids)
	})
}
