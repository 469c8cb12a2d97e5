package hostile

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// An edit has taken "O'Brien" out of a post of an earlier release. Some holders of its late term have something else
// than the retraction.
func TestAnEditOfAnOldPostIsNotKeptUnderALateTermThatItDrops(t *testing.T) {
	for name, isEdit := range map[string]bool{"a stale copy": false, "a misplaced edit": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 12, func(w *world) {
				late := shard.Word("obrien").Shard
				post := must(w.writersKey().AsBeforeFormatFour().Post(time.Now().Add(-time.Hour), "O'Brien"))
				edit := must(w.writersKey().Edit(post, time.Now().Add(-time.Minute), "at home"))
				w.plantOnHolders(shard.Entry{Shard: w.writersShard(), Record: edit})
				planted := map[bool]*posting.Record{false: post, true: edit}[isEdit]
				w.plant(w.replicas(late)[:3], shard.Entry{Shard: late, Record: planted})
				for _, d := range w.members {
					d.upgraded = true
				}
				w.start()
				time.Sleep(time.Minute)
				for i, d := range w.holdersOf(late) {
					if held := w.entries(d, late); len(held) != 1 || !held[0].Record.IsRetraction() {
						w.Errorf("holder %d has %d entries, and not just the retraction", i, len(held))
					}
				}
				if found, partial := w.search(w.reader, "obrien"); partial || len(found) > 0 {
					w.Errorf("the word finds %d posts (partial: %t)", len(found), partial)
				}
			})
		})
	}
}
