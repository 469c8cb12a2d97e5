package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
)

// A date that moved forward would let an answer count before its entries are here.
func TestASourceKeepsTheFirstUncomparedPollOfEachPosition(t *testing.T) {
	const positions = 24
	rng, p := rand.New(rand.NewPCG(1, 1)), &source{}
	anySpan := func() span {
		a, b := ring.Position(rng.IntN(positions)), ring.Position(rng.IntN(positions))
		return span{Lo: min(a, b), Hi: max(a, b)}
	}
	var lacking, comparing [positions]time.Duration
	for at := range positions {
		lacking[at], comparing[at] = never, never
	}
	for step := range 20_000 {
		s, date := anySpan(), time.Duration(step*rng.IntN(2))
		adds, ends := rng.IntN(2) == 0, p.comparing != nil
		switch {
		case adds:
			p.lacking = p.lacking.plus(dated{s, date})
		case ends:
			p.endComparing(s)
		default:
			p.beginComparing(s)
		}
		for at := range ring.Position(positions) {
			switch in := contains(s, at); {
			case adds && in:
				lacking[at] = min(lacking[at], date)
			case adds:
			case ends && in:
				lacking[at], comparing[at] = min(lacking[at], comparing[at]), never
			case ends:
				comparing[at] = never
			case in:
				lacking[at], comparing[at] = never, lacking[at]
			}
			here := span{Lo: at, Hi: at}
			if p.lacking.earliest(here) != lacking[at] || p.comparing.earliest(here) != comparing[at] {
				t.Fatalf("step %d, position %d: lacking %v, comparing %v", step, at, p.lacking, p.comparing)
			}
		}
	}
}
