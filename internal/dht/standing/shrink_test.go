package standing

import (
	"testing"
	"time"
)

func TestTenPeersThatShrinkToThreeStayWhole(t *testing.T) {
	w := newWorld(t, 10, 1)
	for i := range 7 {
		nap(w.peers[i:i+1], true)
		w.run(time.Minute)
		w.expect(Whole, w.peers[i+1:]...)
	}
}
