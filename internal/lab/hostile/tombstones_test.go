package hostile

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/text"
	"github.com/murmur-search/murmur/internal/wire"
)

func TestWhoeverHasSeenADeleteCannotUseUpItsAdmission(t *testing.T) {
	simulate(t, ring.Replicas, func(w *world) {
		w.corrupt([]*device{w.writer, w.reader})
		w.start()
		author, other := w.writer.agent, w.reader.agent
		tombstone := must(author.signer.Tombstone(author.post(time.Now(), word).ID))
		admission := author.claim(w.ctx, tombstone, wire.Admission{Slot: posting.Slot{Period: author.period()}}, author.gateReplicas(w.ctx))
		taken := 0
		for i := range 12_000 {
			if other.write(w.ctx, shard.Word(fmt.Sprint("word", i)).Shard, tombstone, admission) {
				taken++
			}
		}
		w.Logf("another peer stored it in %d shards", taken)
		if !author.write(w.ctx, wordShard(), tombstone, admission) {
			w.Error("no replica of the post's own word takes its tombstone")
		}
		var long strings.Builder
		for i := range text.MaxPostChars {
			long.WriteRune(0x4e00 + rune(i))
		}
		post := author.post(time.Now(), long.String())
		w.Logf("a post of %d bytes has %d terms, and a tombstone has %d bytes", len(post.Raw), len(shard.TermsOf(post)), len(tombstone.Raw))
	})
}
