package standing

import (
	"slices"
	"testing"
	"time"
)

// reinstall stops a peer for good, and starts one with a new key in its place, as in a subnet of a public network.
func (w *world) reinstall(old, through *peer) {
	old.asleep = true
	w.run(15 * time.Second)
	p := w.join(through, 1)[0]
	delete(w.byID, p.self.ID)
	p.self.Pos = old.self.Pos
	p.State, w.byID[p.self.ID] = New(p.self, w.now), p
	slices.SortFunc(w.ring, func(a, b *peer) int { return order(a.self, b.self) })
	w.follow(p)
}

func TestAKeyIsDroppedThoughAnotherHasTakenItsPlace(t *testing.T) {
	w := newWorld(t, 6, 1)
	for _, old := range slices.Clone(w.peers[:3]) {
		w.reinstall(old, w.peers[5])
		w.run(time.Minute)
	}
	w.expect(Whole, w.peers[3:]...)
	w.expectBaseline(6, w.peers[3:]...)
}
