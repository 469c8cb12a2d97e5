package standing

import (
	"fmt"
	"testing"
	"time"
)

// Having struck three of the dead, the peer is not short, while its voters are short for good.
func TestAPeerThatStruckMoreThanItsSideReturnsToIt(t *testing.T) {
	for _, wasSplit := range []bool{true, false} {
		t.Run(fmt.Sprint("was split: ", wasSplit), func(t *testing.T) {
			w := newWorld(t, 23, 1)
			p, side, dead := w.peers[0], w.peers[:14], w.peers[14:]
			nap(dead, true)
			w.evict(p, dead[:3]...)
			for _, q := range dead[:3] {
				p.strike(p.find(q.self))
			}
			if wasSplit {
				w.run(2 * time.Minute)
				w.expect(Split, side...)
			}

			w.cut(side[:1])
			w.run(time.Minute)
			w.heal()
			w.run(Term + 2*round)
			w.expect(Split, side...)
		})
	}
}
