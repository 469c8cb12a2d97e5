package standing

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/knownbug"
)

// Having struck three of the dead, the peer is not short, and waits for voters who are short for good.
func TestKnownBugAPeerThatStruckMoreThanItsSideStaysCutOff(t *testing.T) {
	w := newWorld(t, 23, 1)
	p, side, dead := w.peers[0], w.peers[:16], w.peers[16:]
	nap(dead, true)
	w.run(time.Minute)
	for _, q := range dead[:3] {
		p.strike(p.find(q.self))
	}
	w.run(time.Minute)
	w.expect(Split, side...)

	w.cut(side[:1])
	w.run(time.Minute)
	w.heal()
	w.run(30 * time.Minute)
	w.expect(Split, side[1:]...)
	knownbug.Always(t, func() error {
		if w.level(p) == CutOff {
			return fmt.Errorf("%v is cut off half an hour after the heal", p)
		}
		return nil
	})
}
