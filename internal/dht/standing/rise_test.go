package standing

import (
	"testing"
	"time"
)

func TestARestartOneByOnePassesThroughNoSplit(t *testing.T) {
	w := newWorld(t, 15, 1)
	nap(w.peers, true)
	w.skip(time.Minute)
	back := w.peers[:12]
	for _, p := range back {
		w.restart(p)
		nap([]*peer{p}, false)
		w.run(4 * time.Second)
		for _, q := range back {
			if q.WasSplit() {
				t.Fatalf("%v is split", q)
			}
		}
	}
	w.run(20 * time.Second)
	w.expect(Whole, back...)
}

func TestAMajorityThatRestartsGoesOnOnceNoMoreCome(t *testing.T) {
	w := newWorld(t, 10, 1)
	nap(w.peers[6:], true)
	for _, p := range w.peers[:6] {
		w.restart(p)
	}
	w.run(riseQuiet + 15*time.Second)
	w.expect(Split, w.peers[:6]...)
}
