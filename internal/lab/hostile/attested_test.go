package hostile

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/wire"
)

func TestOneReplicaSpreadsNoPostThatWasNeverAdmitted(t *testing.T) {
	for _, holdsAuthor := range []bool{false, true} {
		t.Run(fmt.Sprint("it holds the author's shard ", holdsAuthor), func(t *testing.T) {
			simulate(t, 40, func(w *world) {
				liar := w.replicas(wordShard())[0]
				var signer posting.Signer
				for draws := 1; ; draws++ {
					signer = posting.Signer{Network: w.rules.ID(), Secret: ed25519.NewKeyFromSeed(fmt.Appendf(nil, "draw%28d", draws))}
					if slices.Contains(w.replicas(shard.Author(signer.Key(), shard.Posts)), liar) == holdsAuthor {
						w.Log(draws, "draws")
						break
					}
				}
				var wares []wire.Stocked
				for i := range 3 * rate {
					post := must(signer.Post(time.Now(), fmt.Sprint(word, " ", i)))
					for _, term := range shard.TermsOf(post)[:2] {
						wares = append(wares, stocked(shard.Entry{Shard: term.Shard, Record: post}))
					}
				}
				w.corrupt([]*device{liar}, peddle(func(*agent, ring.Arc) []wire.Stocked { return wares }))
				w.start()
				time.Sleep(due)
				if found, _ := w.search(w.reader, word); len(found) > 0 {
					w.Errorf("%d posts got in", len(found))
				}
			})
		})
	}
}

func TestASavedPostOutlastsItsAuthorsShard(t *testing.T) {
	simulate(t, 40, func(w *world) {
		authors := w.from(shard.Author(w.writer.author(), shard.Posts).Position())[:7]
		words := w.from(wordShard().Position())[:10]
		if slices.ContainsFunc(authors, func(d *device) bool { return slices.Contains(words, d) }) {
			w.Fatal("the two shards are too near")
		}
		w.start()
		saved := w.publish(1)
		time.Sleep(due)
		time.Sleep(time.Minute)
		w.check(w.writer.Close())
		for _, d := range authors { // the shard's posts are gone, and its flag has ended
			for _, e := range w.entries(d, shard.Author(w.writer.author(), shard.Posts)) {
				key := e.Key()
				w.check(d.store.Update(func(tx store.Writer) error { return tx.Delete(store.Postings, key[:]) }))
			}
		}
		for _, d := range words[:7] {
			w.check(d.Close())
			time.Sleep(2 * time.Minute)
		}
		for _, d := range authors {
			w.Log("an author's holder has", len(w.entries(d, shard.Author(w.writer.author(), shard.Posts))))
		}
		w.Log(w.search(w.reader, "from:"+w.writer.author().String()))
		w.expect(saved)
	})
}
