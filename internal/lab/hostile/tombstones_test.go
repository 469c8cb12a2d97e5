package hostile

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// deletedImport returns posts with the word, oldest first, and their tombstones.
func (w *world) deletedImport(n int) (posts, tombstones []*posting.Record) {
	signer := posting.Signer{Network: w.rules.ID(), Secret: w.writer.Key}
	for i := range n {
		post := must(signer.Post(time.Now().Add(time.Duration(i-n)*time.Minute), word))
		posts, tombstones = append(posts, post), append(tombstones, must(signer.Tombstone(post.ID)))
	}
	return posts, tombstones
}

func (w *world) plantRecords(in shard.Shard, records []*posting.Record) {
	var entries []shard.Entry
	for _, record := range records {
		entries = append(entries, shard.Entry{Shard: in, Record: record})
	}
	w.plant(w.replicas(in), entries...)
}

func TestThousandsOfTombstonesAddNothingToASearch(t *testing.T) {
	simulate(t, 5, func(w *world) {
		_, tombstones := w.deletedImport(3000)
		w.plantRecords(wordShard(), tombstones)
		w.start()
		for range 5 {
			must(w.writer.Publish(w.ctx, api.Draft{Text: word + " ferry"}))
		}
		time.Sleep(due)
		cost := func(query string) (bytes uint64) {
			for _, d := range w.members {
				bytes -= must(d.Status(w.ctx)).BytesSent.Search
			}
			for range 10 {
				if found, partial := w.search(w.reader, query); partial || len(found) != 5 {
					w.Fatalf("%s found %d posts (partial: %t)", query, len(found), partial)
				}
				time.Sleep(time.Second)
			}
			for _, d := range w.members {
				bytes += must(d.Status(w.ctx)).BytesSent.Search
			}
			return bytes / 10
		}
		if without, with := cost("ferry"), cost(word); with > without+500 {
			w.Errorf("a search takes %d bytes, and %d without the tombstones", with, without)
		}
	})
}

// Two replicas of one shard show a deleted post, whose tombstone lies far below the last mark of any page.
func TestAnUnmarkedTombstoneStillStopsItsPost(t *testing.T) {
	for name, c := range map[string]struct{ split, shownInChild, deletedInChild bool }{
		"in one shard":                    {},
		"that has moved to a child":       {split: true, deletedInChild: true},
		"that has yet to follow its post": {split: true, shownInChild: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 20, func(w *world) {
				posts, tombstones := w.deletedImport(400)
				handover := shard.Handover{Range: shard.RangeAt(posts[0].ID.Order(), 20)}
				in := map[bool]shard.Shard{false: wordShard(), true: wordShard().Child(handover, posts[0].ID.Order())}
				w.corrupt(w.replicas(in[c.shownInChild])[:2], onPages(func(_ *agent, read *wire.Read, page *wire.Page) {
					if read.Shard == in[c.shownInChild] && read.Limit > 0 {
						page.Records, page.Marks, page.Unmarked = [][]byte{posts[0].Raw}, nil, wire.Orders{}
					}
				}))
				w.start()
				// Nobody is told of these entries, so no drain begins.
				w.plantRecords(in[c.deletedInChild], tombstones)
				if c.split {
					w.plant(w.replicas(wordShard()), shard.Entry{Shard: wordShard(), Handover: handover})
				}
				for range 5 {
					if found, partial := w.search(w.reader, word); partial || len(found) > 0 {
						w.Fatalf("found %d deleted posts (partial: %t)", len(found), partial)
					}
				}
			})
		})
	}
}

func TestAShardThatIsReadGainsASieveAndStillShowsEveryChange(t *testing.T) {
	simulate(t, 5, func(w *world) {
		w.plantPast(3000, func(int) string { return word + " over the bay, where the ferry is cancelled until noon" })
		w.start()
		const query = word + " 45000" // a word with other spellings, which no digest rules out
		expect := func(ids ...string) {
			for range 10 {
				if found, partial := w.search(w.reader, query); partial || !slices.Equal(found, ids) {
					w.Fatalf("found %v (partial: %t), not %v", found, partial, ids)
				}
				time.Sleep(time.Second)
			}
		}
		expect()
		for _, d := range w.members {
			if d.store.Count(store.Sieves) == 0 {
				w.Fatal("a replica has made no sieve")
			}
		}
		entries := w.entries(w.members[0], wordShard())
		backdated := must(w.writer.Publish(w.ctx, api.Draft{Text: word + " 45,000", Time: entries[1500].Record.ID.Time()}))
		expect(backdated.ID)
		w.restart(w.members[0])
		time.Sleep(due)
		must(w.writer.Delete(w.ctx, backdated.ID, ""))
		expect()
	})
}
