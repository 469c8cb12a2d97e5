package standing

import (
	"fmt"
	"testing"
	"time"
)

func TestASmallNetworkOutlivesEveryMemberBeingReplaced(t *testing.T) {
	for _, c := range []struct{ members, stopFirst int }{{3, 0}, {3, 1}, {4, 0}, {4, 1}, {4, 2}, {5, 2}} {
		t.Run(fmt.Sprintf("%d members, of which %d stop before a newcomer starts", c.members, c.stopFirst), func(t *testing.T) {
			w := newWorld(t, c.members, 1)
			gone := 0
			stop := func() {
				nap(w.peers[gone:gone+1], true)
				gone++
				w.run(time.Minute)
				w.expect(Whole, w.peers[gone:]...)
			}
			for range c.stopFirst {
				stop()
			}
			for range 2 * c.members {
				w.join(w.peers[gone], 1)
				w.run(time.Minute)
				stop()
			}
		})
	}
}
