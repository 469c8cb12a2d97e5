package hostile

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/shard"
)

// As in TestEmptyPagesBringNoDeletedPostBack, but the post lies in a folded range, whose lanes the reader leaves out.
func TestEmptyPagesBringNoDeletedPostBackInAFoldedRange(t *testing.T) {
	simulate(t, 12, func(w *world) {
		lanes := shard.Handover{Range: sleepInto(time.Second), LaneBits: 2}
		w.plant(w.holdersOf(wordShard()), shard.Entry{Shard: wordShard(), Handover: lanes})
		replicas := w.replicas(wordShard())
		w.corrupt(replicas[:1], resurrect())
		w.corrupt(replicas[1:4], claimFolds())
		w.start()
		saved := w.publish(3)
		time.Sleep(12 * time.Minute) // until then contacts name the lanes
		w.delete(saved[0])
		time.Sleep(due)
		w.check(w.silentlyWrong(saved[1:]))
	})
}
