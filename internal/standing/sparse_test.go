package standing

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/ring"
)

// cover makes every table hold a share of the ring, around its peer.
func (w *world) cover(share float64) {
	for _, p := range w.peers {
		p.cover(share)
		w.follow(p)
	}
}

func (p *peer) cover(share float64) {
	radius := ring.Position(math.Ldexp(share, 63))
	p.arc = ring.Arc{From: p.self.Pos - radius, To: p.self.Pos + radius}
}

// Each side takes the network for half its size, and so widens its tables.
func TestASplitHealsThoughItsTablesHaveWidened(t *testing.T) {
	for _, share := range []float64{0.6, 1} {
		t.Run(fmt.Sprint("to ", share), func(t *testing.T) {
			w := newWorld(t, 60, 1)
			w.cover(0.3)
			w.run(time.Minute)
			w.expect(Whole, w.peers...)

			var side []*peer
			for i := 0; i < len(w.ring); i += 2 {
				side = append(side, w.ring[i])
			}
			w.cut(side)
			w.run(time.Minute)
			w.cover(share)
			w.run(time.Minute)
			w.expect(Split, w.peers...)

			w.heal()
			w.run(10 * time.Second)
			w.cover(0.3)
			w.run(30 * time.Second)
			w.expect(Whole, w.peers...)
		})
	}
}
