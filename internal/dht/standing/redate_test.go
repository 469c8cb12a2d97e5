package standing

import (
	"testing"
	"time"
)

func TestEveryDiskIsDatedOnceAfterACopyHasCaughtUp(t *testing.T) {
	w := newWorld(t, 12, 1)
	caughtUpAt := w.now.Unix
	w.peers[3].NoteCopy(caughtUpAt)
	w.run(time.Minute)
	dates := map[*peer]int64{}
	for _, p := range w.peers {
		if dates[p] = p.disk.WholeAt; dates[p] <= caughtUpAt {
			t.Errorf("%v would date a break from before the copy had caught up", p)
		}
	}
	w.run(time.Minute)
	for _, p := range w.peers {
		if p.disk.WholeAt != dates[p] {
			t.Errorf("%v goes on saving", p)
		}
	}
}
