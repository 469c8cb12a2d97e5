package hostile

import (
	"slices"
	"testing"
	"time"
)

// Those who stand in for a lane's holders hear that it is not folded. It is folded before they stand in again.
func TestWritesShowWhenALanesHoldersAreCutOffBeforeAndAfterItsFold(t *testing.T) {
	simulate(t, 60, func(w *world) {
		lane, at := w.plantLaneApart()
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
