package standing

import (
	"fmt"
	"testing"
	"time"
)

// They leave the tables at once, as when their disks fill, and vote on until they are stopped.
func TestTheRestStayWholeOnceManyHaveResignedAndStopped(t *testing.T) {
	for _, c := range [][2]int{{8, 3}, {14, 7}, {20, 15}, {60, 30}} {
		t.Run(fmt.Sprint(c[1], " of ", c[0]), func(t *testing.T) {
			w := newWorld(t, c[0], 1)
			resigned, rest := w.peers[:c[1]], w.peers[c[1]:]
			for _, p := range w.peers {
				w.evict(p, resigned...)
			}
			vote := func(peers []*peer, d time.Duration) {
				for range d / round {
					w.skip(round)
					for _, p := range peers {
						w.conclude(p, w.askUntil(p, func(c *Census) bool { return c.Decided() && !c.Hopeful() }))
					}
				}
			}
			vote(w.peers, 3*time.Minute)
			nap(resigned, true)
			vote(rest, time.Minute)
			for _, p := range rest {
				if w.level(p) != Whole {
					t.Fatalf("%v is %v", p, w.level(p))
				}
			}
		})
	}
}
