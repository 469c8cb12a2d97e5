package hostile

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// withholdEdit saves a post. It returns the retraction of an edit that its author signed, and that a gateway has kept.
func (w *world) withholdEdit(text string) (saved []string, retraction *posting.Record) {
	post := must(w.signerOf(w.writer).Post(time.Now().Add(-time.Minute), word+" at nine"))
	for _, term := range shard.TermsOf(post) {
		w.plantOnHolders(shard.Entry{Shard: term.Shard, Record: post})
	}
	edit := must(w.signerOf(w.writer).Edit(post, time.Now().Add(-time.Second), text))
	return []string{post.ID.String()}, edit.Retraction()
}

func TestAStrangerCannotWriteARetractionWithoutItsEdit(t *testing.T) {
	for name, text := range map[string]string{"kept": word + " at ten", "dropped": "calm"} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 12, func(w *world) {
				saved, retraction := w.withholdEdit(text)
				stranger := w.add(false)
				w.corrupt([]*device{stranger})
				w.start()
				if stranger.agent.write(w.ctx, wordShard(), retraction, wire.Admission{}) {
					w.Error("a replica has stored it")
				}
				time.Sleep(due)
				w.expect(saved)
			})
		})
	}
}

func TestAHolderCannotSpreadARetractionUnderAWordThatItsEditKeeps(t *testing.T) {
	simulate(t, 12, func(w *world) {
		saved, retraction := w.withholdEdit(word + " at ten")
		holder := w.replicas(wordShard())[:1]
		w.plant(holder, shard.Entry{Shard: wordShard(), Record: retraction})
		w.corrupt(holder)
		w.start()
		time.Sleep(time.Minute)
		w.expect(saved)
		w.expectStored(saved)
	})
}

func TestPagesCannotShowARetractionUnderAWordThatItsEditKeeps(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		saved, retraction := w.withholdEdit(word + " at ten")
		members, crowd := w.from(wordShard().Position()), w.addCrowd(crowdSize)
		liars := slices.Concat(members[1:3], members[relayNetwork-14:][:3]) // two holders, and relays
		w.corrupt(liars, onPages(func(_ *agent, _ *wire.Read, page *wire.Page) {
			page.Records, page.Refs = [][]byte{bytes.Clone(retraction.Raw)}, nil
		}))
		w.start()
		w.expect(saved)
		throng(crowd, 5*time.Second, func(by *device) {
			if found, partial := w.pages(by, word, 1); !partial && !slices.Equal(found, saved) {
				w.Errorf("a whole answer has %d posts", len(found))
			}
		})
	})
}
