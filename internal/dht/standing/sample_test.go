package standing

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/long"
)

// A voter says that it is unbacked after a poor census, until its next.
// Here that has befallen a few at once, so that some other samples are just large enough with them, and too small without.
func TestAQuickSampleDoesNotEndASplit(t *testing.T) {
	long.Test(t)
	w := newWorld(t, 2*quickSample+24, 1)
	side := w.peers[:len(w.peers)*55/100]
	unlucky, rest := side[:4], side[4:]
	w.cut(side)
	w.run(time.Minute)
	w.expect(Split, side...)

	for _, p := range unlucky {
		p.backed = false
	}
	for range 20 {
		w.census(rest...)
		w.expect(Split, rest...)
	}
}

func TestASampledSideThatHasShrunkIsCutOffByTheNextCensus(t *testing.T) {
	long.Test(t)
	w := newWorld(t, 2*quickSample+24, 1)
	side := w.peers[:len(w.peers)*55/100]
	w.cut(side)
	w.run(time.Minute)
	w.expect(Split, side...)

	left := side[:len(w.peers)/5]
	w.cut(left)
	w.census(left...)
	w.census(left...)
	w.expect(CutOff, left...)
}
