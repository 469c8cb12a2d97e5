package hostile

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
)

// Those who stand in for a lane's holders hear that it is not folded. It is folded before they stand in again.
func TestWritesShowWhenALanesHoldersAreCutOffBeforeAndAfterItsFold(t *testing.T) {
	simulate(t, 60, func(w *world) {
		w.rules.SmallShards = false
		lanes := shard.Handover{Range: sleepInto(time.Minute), LaneBits: 4}
		w.plant(w.holdersOf(wordShard()), shard.Entry{Shard: wordShard(), Handover: lanes})
		lane, at := w.laneApart(lanes), time.Now()
		for !lane.Holds(posting.FirstAt(posting.OrderAt(at))) || !lane.Holds(posting.FirstAt(posting.OrderAt(at)+1)) {
			at = at.Add(-time.Millisecond)
		}
		heal := w.cutOff(w.holdersOf(lane))
		w.start()
		time.Sleep(2 * time.Minute)
		deleted := w.saveAt(at, word)
		heal()
		time.Sleep(3 * time.Minute)

		heal = w.cutOff(w.holdersOf(lane))
		time.Sleep(2 * time.Minute)
		kept := w.saveAt(at.Add(time.Microsecond), word)
		w.delete(deleted)
		heal()
		time.Sleep(2 * time.Minute)
		if found, partial := w.search(w.reader, word); !partial && !slices.Equal(found, []string{kept}) {
			w.Errorf("a whole answer has the saved post: %t, and the deleted one: %t",
				slices.Contains(found, kept), slices.Contains(found, deleted))
		}
	})
}
