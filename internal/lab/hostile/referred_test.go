package hostile

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// The liar lists a post of its own, dated in a range that has truly been handed over. All other holders answer.
func TestOneReplicaCannotFlagAWordThatHasAChild(t *testing.T) {
	simulate(t, 24, func(w *world) {
		liar, at := w.replicas(wordShard())[0], time.Now().Add(-time.Hour)
		post := must(posting.Signer{Network: w.rules.ID(), Secret: w.writer.Key}.Post(at, word))
		stray := must(posting.Signer{Network: w.rules.ID(), Secret: liar.Key}.Post(at, word))
		handover := shard.Handover{Range: shard.RangeAt(post.ID.Order(), 20)}
		child := wordShard().Child(handover, post.ID.Order())
		w.plant(w.holdersOf(wordShard()), shard.Entry{Shard: wordShard(), Handover: handover})
		w.plant(w.holdersOf(child), shard.Entry{Shard: child, Record: post})
		w.corrupt([]*device{liar}, onPages(func(_ *agent, read *wire.Read, page *wire.Page) {
			if read.Shard == wordShard() && read.Limit > 0 {
				page.Records = [][]byte{stray.Raw}
			}
		}))
		for _, d := range w.holdersOf(wordShard())[4:] {
			d.host.SetLink(simnet.Link{Delay: 2 * honestDelay})
		}
		w.start()
		flagged := 0
		for range 20 {
			if found, partial := w.search(w.reader, word); partial || !slices.Contains(found, post.ID.String()) {
				flagged++
			}
			time.Sleep(due)
		}
		if flagged > 0 {
			w.Errorf("%d of 20 answers are flagged", flagged)
		}
	})
}
