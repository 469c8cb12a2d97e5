package hostile

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// An author's tombstones can have the times and the marks of other people's posts, and be too many to fetch in time.
func TestTombstonesThatMimicResultsCannotHideThem(t *testing.T) {
	simulate(t, 12, func(w *world) {
		mimic := posting.Signer{Network: w.rules.ID(), Secret: w.reader.Key}
		var ids []string
		var entries []shard.Entry
		for _, post := range w.plantPast(3, func(int) string { return word }) {
			ids = append([]string{post.ID.String()}, ids...)
			id := must(mimic.Post(post.ID.Time(), word)).ID
			copy(id[20:], post.ID[20:])
			for n := range 1200 {
				id[20], id[21] = byte(n), byte(n>>8)
				entries = append(entries, shard.Entry{Shard: wordShard(), Record: must(mimic.Tombstone(id))})
			}
		}
		w.plant(w.replicas(wordShard()), entries...)
		w.start()
		time.Sleep(due)
		w.expect(ids)
	})
}

func TestMorePostsOfOneTimeThanAShardHoldsAreDividedAndFound(t *testing.T) {
	simulate(t, 8, func(w *world) {
		signer, at := posting.Signer{Network: w.rules.ID(), Secret: w.writer.Key}, time.Now().Add(-time.Hour)
		var saved []posting.ID
		var entries []shard.Entry
		for i := range shard.SmallCapacity + 50 {
			post := must(signer.Post(at, word+" "+strconv.Itoa(i)))
			saved, entries = append(saved, post.ID), append(entries, shard.Entry{Shard: wordShard(), Record: post})
		}
		w.plant(w.replicas(wordShard()), entries...)
		w.start()
		// Posts and their tombstones go on coming while the ties move, and after.
		for i := range 40 {
			receipt := must(w.writer.Publish(w.ctx, api.Draft{Text: word + " late " + strconv.Itoa(i), Time: at}))
			if time.Sleep(6 * time.Second); i%2 == 0 {
				saved = append(saved, must(posting.ParseID(receipt.ID)))
			} else if state := must(w.writer.Delete(w.ctx, receipt.ID, "")); state != api.Saved {
				w.Fatalf("a delete is %s", state)
			}
			if i%20 == 19 {
				time.Sleep(due)
				w.expectEveryPage(saved)
			}
		}
		shards := map[shard.Shard]bool{}
		var walk func(shard.Shard)
		walk = func(s shard.Shard) {
			held := w.entries(w.replicas(s)[0], s)
			if shards[s] = true; len(held) > shard.SmallCapacity {
				w.Errorf("%+v holds %d entries", s, len(held))
			}
			for _, e := range held {
				if e.Record == nil {
					walk(s.Child(e.Handover, 0))
				}
			}
		}
		if walk(wordShard()); len(shards) < 4 {
			w.Errorf("the ties lie in %d shards", len(shards))
		}
	})
}

func (w *world) expectEveryPage(saved []posting.ID) {
	w.Helper()
	slices.SortFunc(saved, func(a, b posting.ID) int { return b.Compare(a) })
	request := api.Request{Query: word, Limit: api.MaxLimit}
	for page := range slices.Chunk(saved, request.Limit) {
		answer := must(w.reader.Search(w.ctx, request))
		if answer.Partial || !slices.EqualFunc(answer.Results, page, func(p api.Post, id posting.ID) bool { return p.ID == id.String() }) {
			w.Fatalf("a page has %d results after %.0f ms, partial %t", len(answer.Results), answer.TookMS, answer.Partial)
		}
		if answer.Next != nil {
			request.Cursor = *answer.Next
		}
	}
}
